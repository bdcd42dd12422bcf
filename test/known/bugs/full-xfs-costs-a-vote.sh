#!/bin/bash
# Expected to fail.
# A node is started 18 times on an XFS that stays full, which uses up its spare files. After a clean stop, a chmod and a reboot, its sound disk is taken
# for an old one. Needs root. CONTROL=1 starts it twice.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/machines.sh"; tools mkfs.xfs fallocate
mkdir "$W/n3"; truncate -s 320M "$W/n3.img"; mkfs.xfs -q "$W/n3.img" || broken mkfs; attach n3
fill() {
	local size; for size in 16M 1M 64K 4K; do while fallocate -l $size "$W/n3/hog$((++hogs))"; do :; done; done
	while touch "$W/n3/hog$((++hogs))"; do :; done
} 2>/dev/null
hogs=0; boot n3; cluster 3; must +OK 1 SET k v
for _ in $(seq $((${CONTROL:-0} ? 2 : 18))); do fill; stop n3; fill; start n3 3; done
must v 3 GET k; stop n3; fill; sleep 3
chmod 600 "$W/n3/data"; boot n3; start n3 3; must v 3 GET k
old=$(metrics 3 | grep '^regrid_disk_old') || broken metrics
echo "$old"; [ "${old##* }" = 0 ]
