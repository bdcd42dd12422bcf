#!/bin/bash
# Expected to fail: a race.
# `import --from --replace` rewrites a prefix that is at 95% of its limit, adds 1% of keys, and waits for its own receipts to age out.
# It must survive a node's freeze of 2 s. It waits only after an OOM that is known not to have run. CONTROL=1 freezes no node.
. "$(dirname "$0")/../lib.sh"
tools valkey-server; KEYS=100000
for i in 1 2 3 4 5; do start n$i $i; done; ALL=$(list $P 1 2 3 4 5)
found $ALL --retry-window 15s; healthy $ALL || broken "$(tail -1 "$W/status")"
valkey-server --bind 127.0.0.1 --port $((P + 90)) --save '' --dir "$W" >/dev/null & PID[valkey]=$!; listening 90 || broken valkey
fill() { (($(seq $KEYS | sed "s/.*/SET promo:rider& $1/" | pipe 90 | grep -c '^+OK') > KEYS)) || broken "filling the source"; }
copy=("$BIN" import --addr "$ALL" --from "redis://127.0.0.1:$((P + 90))" --prefix promo:)
limit promo: none; fill old-value; "${copy[@]}" >"$W/trial" 2>&1 || broken "$(tail -1 "$W/trial")"; sleep 2
limit promo: $(($(prefix_has fullestBytes) * 100 / 95 / 1024))KiB; sleep 2; KEYS=$((KEYS * 101 / 100)); fill new-value
: >"$W/copy"; "${copy[@]}" --replace >>"$W/copy" 2>&1 & PID[copy]=$!
until grep -q "memory is full" "$W/copy" || ! running copy; do sleep 0.1; done
for i in 5 4 3 2; do   # A call must be on its way to the node that freezes, so there are four chances.
	running copy || break
	[ -n "${CONTROL:-}" ] || kill -STOP "${PID[n$i]}"; sleep 2; kill -CONT "${PID[n$i]}"; sleep 1
done
running copy && echo "the copy goes on" && exit 0
wait "${PID[copy]}"; code=$?; unset 'PID[copy]'; tail -1 "$W/copy"
((code == 0))
