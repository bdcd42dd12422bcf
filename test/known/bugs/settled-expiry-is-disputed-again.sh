#!/bin/bash
# A race.
# Needs root. All five return from a power cut and are healthy, so expiries go by the time of day. Later n5 dies, and n1's process is restarted.
# Past their deadline all keys must be gone. CONTROL=1 leaves the restart out.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"
till() { while ((SECONDS < $1)); do sleep 0.2; done; }
count() { seq -f "EXISTS $1%.0f" 1000 | pipe 2 >"$W/out"; echo "$1: $(grep -c '^:0' "$W/out") gone, $(grep -c '^:1' "$W/out") served, $(grep -c TRYAGAIN "$W/out") refused"; (($(grep -c '^:0' "$W/out") == 1000)); }
cluster 5; for k in untouched written; do seq -f "SET $k%.0f 1 EX 60" 1000 | pipe 1 >/dev/null; done; t=$SECONDS; sleep 1
crash n1 n2 n3 n4 n5; sleep 22; boot n1 n2 n3 n4 n5; for i in 1 2 3 4 5; do start n$i $i; done; healthy $ALL || broken health; sleep 3
crash n5; sleep 1; [ -n "${CONTROL:-}" ] || { stop n1; start n1 1; }; sleep 10
(($(seq -f 'INCR written%.0f' 1000 | pipe 2 | grep -c '^:2') == 1000)) || broken "too slow"
bad=0; till $((t + 63)); echo "n5 is down:"; count untouched || bad=1; count written || bad=1
start n5 5; healthy $ALL || broken health; sleep 3; echo "all are back, $((SECONDS - t - 60)) s past the deadline:"; count untouched || bad=1; count written || bad=1
exit $bad
