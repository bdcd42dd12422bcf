#!/bin/bash
# A race.
# storage.md: "a write that stalls or fails makes only one of the two late", so a sound disk has at most a doubt.
# A node is stopped cleanly, another file fills its XFS, and it starts. The volume is frozen for 3 s during a write, and the node is killed and rebooted. CONTROL=1 leaves room.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"; tools mkfs.xfs fsfreeze
mkdir $W/n1; truncate -s 320M $W/n1.img; mkfs.xfs -q $W/n1.img; attach n1; boot n1; cluster 1; must +OK 1 SET k a; stop n1
f=$W/n1/hog; touch $f
[ -n "${CONTROL:-}" ] || { for s in 16777216 1048576; do while fallocate -o "$(stat -c %s $f)" -l $s $f; do :; done; done; dd if=/dev/zero of=$f bs=4k oflag=append conv=notrunc,fsync; } 2>/dev/null
start n1 1; must a 1 GET k; sleep 5
fsfreeze -f $W/n1; ask 1 DEL k >/dev/null & sleep 3; kill -9 ${PID[n1]}; fsfreeze -u $W/n1; stop n1 KILL
: >$W/n1.log; boot n1; start n1 1; grep -oE '(sign|doubt)=.*' $W/n1.log; ! grep -q sign= $W/n1.log
