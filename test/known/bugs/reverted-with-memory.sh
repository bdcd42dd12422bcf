#!/bin/bash
# Expected to fail.
# A virtual machine that is put back to a snapshot with its memory has its marker back too. Here n1's directory and marker are copied while it is
# frozen and n3 is down. n1 and n2 acknowledge a write. Then n2 dies, and n1 gets both copies back, in the same files. n1 and n3 must not serve the old value.
# CONTROL=1 leaves the marker out, as a snapshot of the volume alone does.
. "$(dirname "$0")/../lib.sh"
cluster 3; [ "$(await 30 1 SET k old)" = +OK ] || broken SET
stop n3 KILL; [ "$(await 30 1 SET k old)" = +OK ] || broken SET
kill -STOP ${PID[n1]}; sleep 1; cp -a "$W/n1" "$W/disk"; cp -a "$M/n1" "$M/memory"; kill -CONT ${PID[n1]}
[ "$(await 30 1 SET k acknowledged)" = +OK ] || broken SET
stop n1 KILL; stop n2 KILL; rm -r "$M/n1"; cp -a "$W/disk/." "$W/n1"; [ -n "${CONTROL:-}" ] || mv "$M/memory" "$M/n1"
start n1 1; start n3 3
got=$(await 30 1 GET k); echo "GET k: $got"; [ "$got" != old ]
