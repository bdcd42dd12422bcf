#!/bin/bash
# Expected to fail.
# All three directories are backed up, and a later write is acknowledged. After a power cut each is restored with `cp -a backup/. dir`.
# No disk has the write, so the slot must wait for the operator. CONTROL=1 restores with `cp -r`, which is revealed.
. "$(dirname "$0")/../lib.sh"
export GOMAXPROCS=2; cluster 3; [ "$(await 30 1 SET k old)" = +OK ] || broken SET
for i in 1 2 3; do stop n$i KILL; done
for i in 1 2 3; do cp -a "$W/n$i" "$W/n$i.backup"; start n$i $i; done
sleep 10; [ "$(await 30 1 SET k acknowledged)" = +OK ] || broken SET
sleep 4; for i in 1 2 3; do stop n$i KILL; done
how=-a; [ -z "${CONTROL:-}" ] || how=-r
for i in 1 2 3; do rm -rf "${M:?}/n$i"; cp $how "$W/n$i.backup/." "$W/n$i"; done
for i in 1 2 3; do start n$i $i; done
got=$(await 20 1 GET k); echo "with no command, GET k: ${got:0:40}"; [ "$got" != old ]
