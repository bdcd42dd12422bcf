#!/bin/bash
# Expected to fail.
# "A damaged or foreign file becomes data.damaged ... and the node is refilled." Three nodes with disks of 200 MiB hold 50 MiB, so each file takes
# four fifths of its disk, mostly with room that holds nothing. One byte of n3's file is changed. Needs root.
# CONTROL=1 gives n3 a disk of twice the size.
. "$(dirname "$0")/../lib.sh"
inside --mount
trap 'for p in "${PID[@]}"; do kill -9 $p; wait $p; done 2>/dev/null; for i in 1 2 3; do umount -l "$W/n$i"; done 2>/dev/null; cleanup' EXIT
for i in 1 2 3; do mkdir "$W/n$i"; mount -t tmpfs -o size=$((i == 3 && ${CONTROL:-0} ? 400 : 200))M tmpfs "$W/n$i" || broken mount; done
cluster 3
refusals() { for ((k = 1000; k < 1260; k++)); do printf '*3\r\n$3\r\nSET\r\n$4\r\n%d\r\n$200000\r\n' $k; head -c 200000 /dev/urandom; printf '\r\n'; sleep 0.01; done | pipe 1 | grep '^-'; }
refusals >/dev/null && refusals >"$W/refusals" && broken "$(head -1 "$W/refusals")" # A busy machine may need a second pass.
healthy $ALL || broken status; echo "n3's file takes $(du -m "$W/n3/data" | cut -f1) MiB and uses $(mebibytes 3 disk_used_bytes); notes in status: $(grep -c '^Note' "$W/status")"
stop n3; printf X | dd of="$W/n3/data" conv=notrunc status=none; start n3 3
healthy $ALL || healthy $ALL; well=$?; du -m "$W"/n3/data*; grep -E '^(Slots|n[0-9]|Problem|Note|  To|Healthy)' "$W/status"; ((well == 0))
