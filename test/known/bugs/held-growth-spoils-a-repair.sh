#!/bin/bash
# Expected to fail.
# Six nodes with three replicas are 68% full, so a change to five is held back. Then one dies. Its copies would fit, but each slot that is repaired
# gets three new members, until the nodes are full. The other slots stay at two copies. CONTROL=1 asks for no change.
. "$(dirname "$0")/../lib.sh"
FLAGS="--repair-after 5s --max-memory 128MiB"
for i in 1 2 3 4 5 6; do start n$i $i; done
ALL=$(list $P 1 2 3 4 5 6); found $ALL --replicas 3; healthy $ALL || broken "$(tail -1 "$W/status")"
for ((round = 0; round < 100 && $(fullest) < 68; round++)); do seq -f "SET k$round:%.0f $(printf %04000d 0)" 200 | pipe 1 >/dev/null; done
((${CONTROL:-0})) || ! "$BIN" configure --replicas 5 --addr $ALL || broken "five replicas fit"
stop n6 KILL
for ((end = SECONDS + 45; SECONDS < end; )); do
	sleep 3; "$BIN" status --addr $ALL >"$W/status" 2>&1
	grep '^Slots: 16384 of 16384 serving, 0 degraded' "$W/status" && exit 0
done
grep -E '^(Slots|Problem)' "$W/status"; exit 1
