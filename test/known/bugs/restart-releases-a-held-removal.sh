#!/bin/bash
# Expected to fail.
# Four nodes with three replicas are 76% full, so a removal is held back. The leaving node is killed and back in 3 s, which counts as its loss. The others must not take
# its slots and fill up. CONTROL=1 does not restart it.
. "$(dirname "$0")/../lib.sh"
FLAGS="--max-memory 128MiB"
for i in 1 2 3 4; do start n$i $i; done
ALL=$(list $P 1 2 3 4); found $ALL --replicas 3; healthy $ALL || broken "$(tail -1 "$W/status")"
for ((round = 0; round < 100 && $(fullest) < 76; round++)); do seq -f "SET k$round:%.0f $(printf %04000d 0)" 200 | pipe 1 >/dev/null; done
timeout 30 "$BIN" node remove n4 --addr $ALL >"$W/remove" 2>&1; (($? == 1)) || broken "the removal was not held back"
before=$(fullest)
((${CONTROL:-0})) || { stop n4 KILL; sleep 3; start n4 4; }
for ((end = SECONDS + 20; SECONDS < end && $(fullest) < before + 6; )); do sleep 1; done
after=$(fullest); echo "the fullest node went from $before% to $after%"
((after < before + 6))
