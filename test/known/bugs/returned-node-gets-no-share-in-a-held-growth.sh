#!/bin/bash
# Expected to fail.
# Five replicas do not fit on six nodes. One dies, is rebuilt elsewhere, and returns. It must get a share. CONTROL=1 leaves the `configure` out.
. "$(dirname "$0")/../lib.sh"
FLAGS="--repair-after 5s --max-memory 128MiB"
for i in 1 2 3 4 5 6; do start n$i $i; done
ALL=$(list $P 1 2 3 4 5 6); found $ALL --replicas 3; healthy $ALL || broken "$(tail -1 "$W/status")"
value=$(printf '%4000s' '' | tr ' ' x)
for ((round = 0; round < 100 && $(fullest) < 68; round++)); do
	for ((k = 0; k < 200; k++)); do echo "SET k$round:$k $value"; done | pipe 1 >/dev/null
done
echo "the fullest node uses $(fullest)%"
if [ "${CONTROL:-}" != 1 ]; then
	"$BIN" configure --replicas 5 --addr $ALL >"$W/configure" 2>&1 && broken "five replicas fit"
	tail -1 "$W/configure"
fi
stop n6 KILL
shows() { # seconds pattern
	local end=$((SECONDS + $1))
	while ((SECONDS < end)); do sleep 2; "$BIN" status --addr $ALL >"$W/status" 2>&1; grep -qE "$2" "$W/status" && return; done; return 1
}
shows 45 '^n6 +out .* 0 +0$' || broken "no repair"
start n6 6
shows 40 '^n6 +up .* [1-9][0-9]{3}( |$)' || WRONG=1
grep -E '^(Slots|n[0-9])' "$W/status"
verdict 0
