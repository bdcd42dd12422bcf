#!/bin/bash
# Expected to fail.
# Needs root. Two of three return from a power cut, and counters are written. One of the two is restarted, and then the third returns.
# Past their deadline all counters must be gone. CONTROL=1 leaves the restart out.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"
cluster 3; seq -f 'SET k%.0f 1 EX 70' 20 | pipe 1 >/dev/null; t=$SECONDS; sleep 1
crash n1 n2 n3; sleep 20; boot n1 n2 n3; start n1 1; start n2 2
"$BIN" resume --addr "$(list $P 1 2)" >"$W/out" 2>&1 || broken "$(tail -1 "$W/out")"
for i in {1..20}; do await 20 2 INCR k$i >/dev/null; done
[ -n "${CONTROL:-}" ] || { stop n1; start n1 1; }
start n3 3; healthy $ALL || broken health; sleep 3; while ((SECONDS < t + 73)); do sleep 0.2; done
seq -f 'EXISTS k%.0f' 20 | pipe 2 >"$W/out"
echo "all are back, $((SECONDS - t - 70)) s past the deadline: $(grep -c '^:0' "$W/out") gone, $(grep -c TRYAGAIN "$W/out") refused"
(($(grep -c '^:0' "$W/out") == 20))
