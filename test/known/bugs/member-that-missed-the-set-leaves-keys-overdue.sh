#!/bin/bash
# Expected to fail.
# Needs root. Right clocks. n3 is frozen (or cut off). Counters get EX 50 without it; the other two lose power for 20 s, and go on by resume.
# The counters are written, and n3 returns. Nobody restarts again. Past their deadline all must be gone. CONTROL=1 freezes n3 only after the SETs.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"
cluster 3; seq -f 'SET k%.0f 1 EX 1' 20 | pipe 1 >/dev/null; sleep 2   # any earlier expiry in those slots
[ -n "${CONTROL:-}" ] || { kill -STOP ${PID[n3]}; sleep 2; }
for i in {1..20}; do [ "$(await 20 2 SET k$i 1 EX 50)" = +OK ] || broken SET; done; t=$SECONDS; sleep 1; kill -STOP ${PID[n3]}
crash n1 n2; sleep 20; boot n1 n2; start n1 1; start n2 2
"$BIN" resume --addr "$(list $P 1 2)" >"$W/out" 2>&1 || broken "$(tail -1 "$W/out")"
for i in {1..20}; do await 20 2 INCR k$i >/dev/null; done
kill -CONT ${PID[n3]}; healthy $ALL || broken health; echo "all back and healthy $((t + 50 - SECONDS)) s before the deadline"
while ((SECONDS < t + 56)); do sleep 0.2; done
seq -f 'EXISTS k%.0f' 20 | pipe 2 >"$W/out"
echo "$((SECONDS - t - 50)) s past the deadline: $(grep -c '^:0' "$W/out") gone, $(grep -c TRYAGAIN "$W/out") refused, $(grep -c '^:1' "$W/out") served"
(($(grep -c '^:0' "$W/out") == 20))
