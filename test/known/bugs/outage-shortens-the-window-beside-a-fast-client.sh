#!/bin/bash
# A race.
# The window is 20 s, and a client whose clock is 4.8 s fast writes a key. Another's repeat must be served 16.5 s after an outage. CONTROL=1 has a right clock.
. "$(dirname "$0")/../lib.sh"
cluster 3
"$BIN" configure --addr $ALL --retry-window 20s >/dev/null || broken configure
[ "$(ask 1 ONCE fast@$(($(date +%s%6N) + (${CONTROL:-0} ? 0 : 4800000))) INCR k)" = :1 ] || broken "the first write"
sleep 4.5; kill -STOP "${PID[n2]}" "${PID[n3]}"; id=right@$(date +%s%6N); sleep 1
echo "in the outage: $(ask 1 ONCE $id INCR k | cut -c1-40)"
sleep 10; kill -CONT "${PID[n2]}" "${PID[n3]}"; sleep 16.5
ask 1 INCR k >/dev/null
got=$(ask 1 ONCE $id INCR k); echo "16.5 s after it: $got"
case $got in -IDEXPIRED*) WRONG=1 ;; :*) ;; *) broken "$got" ;; esac
verdict 0
