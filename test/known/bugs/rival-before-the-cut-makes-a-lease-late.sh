#!/bin/bash
# Expected to fail.
# Needs root. Right clocks. All three hold leases of 45 s. n3 is frozen, and a rival is refused (with an id). The other two lose power for 15 s.
# n3, which never rebooted, is thawed before they return. CONTROL=1 leaves the rival out.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"
cluster 3; seq -f 'LEASE.ACQUIRE l%.0f dead 45000' 20 | pipe 1 >/dev/null; t=$SECONDS; sleep 1
kill -STOP ${PID[n3]}; sleep 2
[ -n "${CONTROL:-}" ] || for i in {1..20}; do await 20 2 ONCE "rival$i:$(date +%s%6N)" LEASE.ACQUIRE l$i rival 1000 | grep -q dead || broken rival; done
crash n1 n2; sleep 1; kill -CONT ${PID[n3]}; sleep 14; boot n1 n2; start n1 1; start n2 2; healthy $ALL || broken health
echo "all back and healthy $((t + 45 - SECONDS)) s before the end"
while ((SECONDS < t + 51)); do sleep 0.2; done
seq -f 'GET l%.0f' 20 | pipe 2 >"$W/out"
echo "$((SECONDS - t - 45)) s past their time: $(grep -c dead "$W/out") of 20 held; PTTL $(ask 2 PTTL l1)"
(($(grep -c '^\$-1' "$W/out") == 20))
