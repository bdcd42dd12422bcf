#!/bin/bash
# Expected to fail.
# Three nodes are upgraded, and the disk of n1 stalls. `upgrade finish` is given all three addresses, and must go on without n1. CONTROL=1 names n1 last.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/machines.sh"; tools mkfs.ext4 fsfreeze
previous 6
mkdir "$W/n1"; truncate -s 200M "$W/n1.img"; mkfs.ext4 -q -b 4096 "$W/n1.img" || broken mkfs; attach n1
BIN=$W/release6 cluster 3
for i in 1 2 3; do stop n$i; start n$i $i; healthy $ALL || broken "$(tail -1 "$W/status")"; done
trap 'fsfreeze -u "$W/n1"; exit 2' INT TERM
fsfreeze -f "$W/n1" || exit 3
must +OK 2 SET k 1; sleep 3
((${CONTROL:-0})) && ALL=$(list $P 2 3 1)
timeout 40 "$BIN" upgrade finish --addr $ALL || WRONG=1
fsfreeze -u "$W/n1"; exit $WRONG
