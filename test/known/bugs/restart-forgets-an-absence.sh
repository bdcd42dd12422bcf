#!/bin/bash
# Expected to fail: a race.
# Two of five nodes die. After 25 s a third's process is restarted, and at 36 s another machine reboots. All keys must then be served with no operator.
# Only an owner's own timer counts toward the 30 s of a note of absence, and that starts anew with its process. CONTROL=1 restarts no process.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"
unserved() { # seconds: how many of 300 keys still take no write after that time
	local end=$((SECONDS + $1)) left
	while left=$((301 - $(seq -f 'SET key%g 1' 300 | pipe 2 | grep -c '^+OK'))); ((left && SECONDS < end)); do sleep 0.3; done; echo $left
}
boot n{1..5}; cluster 5
crash n4 n5; gone=$SECONDS; sleep 25
[ -n "${CONTROL:-}" ] || { stop n1; start n1 1; }
[ "$(unserved 8)" = 0 ] || broken "the three do not serve"
until ((SECONDS >= gone + 36)); do sleep 0.5; done
crash n3; boot n3; start n3 3
down=$(unserved 8); echo "8 s after n3 is back, $down of 300 keys take no write"
((down == 0))
