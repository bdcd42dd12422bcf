#!/bin/bash
# A race.
# After a power cut, 'regrid resume' leaves slots down if two of the three members that are back had missed their last writes.
# CONTROL=1: no member has missed anything. CONTROL=2: no key expires (a control only for release 6; see the .md).
. "$(dirname "$0")/../lib.sh"
cluster 5
[ "${CONTROL:-}" = 1 ] || { stop n1; stop n2; }
[ "$(await 20 3 SET probe 1)" = +OK ] || broken "no service"
# Twelve slots get a hash of 3 MB. One key expires in each, and its removal changes the slot's header.
[ "${CONTROL:-}" = 2 ] || for t in $(seq 12); do [ "$(await 20 3 SET "{t$t}brief" 1 PX 1)" = +OK ] || broken "no service"; done
v=$(head -c 22500 /dev/urandom | base64 -w0)
for t in $(seq 12); do for k in $(seq 100); do echo "HSET {t$t}hash $k $v"; done | pipe 3; done >"$W/replies"
(($(grep -c '^:1' "$W/replies") == 1200)) || broken "some writes failed"
sleep 5
for n in "${!PID[@]}"; do kill -STOP "${PID[$n]}"; done
for n in "${!PID[@]}"; do stop "$n" KILL; done
rm -rf "${M:?}"/*   # the power cut
for i in 1 2 3; do start n$i $i; done
sleep 1
"$BIN" resume --addr "$(list $P 1 2 3)" >"$W/resume" 2>&1 && { head -1 "$W/resume"; exit 0; }
grep -E 'resume with|no owner' "$W/resume"
sleep "${LATER:-10}"
"$BIN" status --addr "$(list $P 1 2 3)" 2>&1 | grep 'no owner' || broken "resume failed, but all slots serve"
[ -z "${AGAIN:-}" ] || { "$BIN" resume --addr "$(list $P 1 2 3)" 2>&1 | grep -E 'resume with|no owner'; }
exit 1
