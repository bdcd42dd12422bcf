#!/bin/bash
# Expected to fail.
# Needs root. Three nodes on XFS, which another file fills. They restart, and stop cleanly. Room is made, and after chown -R and a reboot they must serve. CONTROL=1 leaves the disks unfilled.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"; tools mkfs.xfs
for n in n1 n2 n3; do mkdir $W/$n; truncate -s 320M $W/$n.img; mkfs.xfs -q $W/$n.img || broken mkfs; attach $n; done
cluster 3; must +OK 1 SET k v
[ -n "${CONTROL:-}" ] || for n in n1 n2 n3; do dd if=/dev/zero of=$W/$n/fill bs=1M; sync -f $W/$n; dd if=/dev/zero of=$W/$n/fill2 bs=4k; sync -f $W/$n; done 2>/dev/null
for i in 1 2 3; do stop n$i; start n$i $i; done; must v 1 GET k
for n in n1 n2 n3; do kill ${PID[$n]}; done; for n in n1 n2 n3; do wait ${PID[$n]} || broken "the stop was not clean"; unset "PID[$n]"; done
rm -f $W/n?/fill*; sleep 3; chown -R root $W/n[123]; boot n1 n2 n3; for i in 1 2 3; do start n$i $i; done
got=$(await 10 1 GET k); echo "GET k: ${got:0:40}"; grep -ho 'sign=.*' $W/n?.log; [ "$got" = v ]
