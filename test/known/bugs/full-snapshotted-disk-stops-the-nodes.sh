#!/bin/bash
# Expected to fail.
# "Memory or a disk is full: growth is refused, deletes go on, and the node can restart." Three nodes on Btrfs hold 2,000 keys. Each volume gets a
# snapshot, and another file takes every free block. Needs root and btrfs-progs. CONTROL=1 takes no snapshot.
. "$(dirname "$0")/../lib.sh"
inside --mount; tools mkfs.btrfs btrfs
trap 'for p in "${PID[@]}"; do kill -9 $p; wait $p; done 2>/dev/null; for i in 1 2 3; do umount -l "$W/n$i"; done 2>/dev/null; cleanup' EXIT
for i in 1 2 3; do
	mkdir "$W/n$i"; truncate -s 256M "$W/disk$i"
	mkfs.btrfs -q "$W/disk$i" >/dev/null || broken mkfs
	mount -o loop "$W/disk$i" "$W/n$i" || exit 3
done
cluster 3
seq -f 'SET k%.0f v' 2000 | pipe 1 | grep -q '^-' && broken "the load was refused"
[ -n "${CONTROL:-}" ] || for i in 1 2 3; do btrfs -q subvolume snapshot -r "$W/n$i" "$W/n$i/snapshot" || broken snapshot; done
fill() { for i in 1 2 3; do dd if=/dev/zero of="$W/n$i/hog" bs=1M oflag=append conv=notrunc,fsync; dd if=/dev/zero of="$W/n$i/hog" bs=4k oflag=append conv=notrunc,fsync; done 2>/dev/null; }
for round in 1 2 3 4; do
	fill
	for ((k = round * 400; k < round * 400 + 400; k++)); do
		reply=$(await 10 1 DEL k$k); [[ $reply = :* ]] || { echo "DEL k$k: ${reply:-no reply}"; tail -qn1 "$W"/n?.log; exit 1; }
	done
done
fill; stop n1; launch n1 1; listening 1 && [ "$(await 10 1 GET k1)" = v ]
