#!/bin/bash
# A race.
# "Bulk loads are slowed, not refused." One connection pipes 60,000 SETs of 40 bytes (6 MB of data) into three small disks, which hold that easily.
# None may get "overloaded". CONTROL=1 gives them 600 MB. Needs root.
. "$(dirname "$0")/../lib.sh"
inside --mount; export GOMAXPROCS=2; trap 'umount -l "$W"/n? 2>/dev/null; cleanup' EXIT
for i in 1 2 3; do mkdir $W/n$i; mount -t tmpfs -o size="$([ -n "${CONTROL:-}" ] && echo 600 || echo ${MB:-40})M,mode=700" tmpfs $W/n$i || broken mount; done
cluster 3; t=$SECONDS
seq -f "SET k%.0f $(head -c ${V:-40} /dev/zero | tr '\0' x)" ${N:-60000} | pipe 1 | cut -c1-50 | sort | uniq -c | tee $W/out; echo $((SECONDS-t)) s
! grep -q overloaded $W/out
