#!/bin/bash
# Expected to fail.
# A key expires in 20 s. The power fails for 25 s, and two machines of three return with right clocks. Once they are resumed, the key must be gone.
# CONTROL=1 has the third return too.
. "$(dirname "$0")/../lib.sh"
export GOMAXPROCS=2; clock_faults
CHAOS_BOOT_ID=first cluster 3; [ "$(await 30 1 SET surge 3.5 EX 20)" = +OK ] || broken SET
for i in 1 2 3; do stop n$i KILL; rm -rf "${M:?}/n$i"; done; sleep 25
for i in 1 2 ${CONTROL:+3}; do CHAOS_BOOT_ID=second start n$i $i; done
for _ in {1..10}; do "$BIN" resume --accept-data-loss --addr "$(list $P 1 2)" >/dev/null 2>&1 && break; sleep 1; done
[[ $(await 30 1 GET surge) != -* ]] || broken "no service"
sleep 3; got=$(await 30 1 GET surge); echo "GET after the deadline: $got"; [ "$got" != 3.5 ]
