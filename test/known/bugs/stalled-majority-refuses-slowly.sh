#!/bin/bash
# Expected to fail.
# "A node that has had no majority for half a second refuses at once."
# The disks of two of three nodes stall. For as long as that lasts, the third takes 0.8 s over each "no majority can be reached". Needs root.
# CONTROL=1 pauses the two nodes instead.
. "$(dirname "$0")/../lib.sh"
tools python3 mkfs.ext4 fsfreeze
inside --mount
finish() {
	for i in 2 3; do fsfreeze -u "$W/n$i"; done
	for p in "${PID[@]}"; do kill -9 "$p"; wait "$p"; done
	PID=(); umount "$W/n2" "$W/n3"; cleanup
} 2>/dev/null
trap finish EXIT
for i in 2 3; do
	{ truncate -s 200M "$W/$i.img" && mkfs.ext4 -q "$W/$i.img" && mkdir "$W/n$i" && mount -o loop "$W/$i.img" "$W/n$i"; } || broken "a loop device"
	rmdir "$W/n$i/lost+found"
done
cluster 3
if [ "${CONTROL:-0}" = 1 ]; then kill -STOP "${PID[n2]}" "${PID[n3]}"; else fsfreeze -f "$W/n2"; fsfreeze -f "$W/n3"; fi
python3 - "$P" <<'PY'
import sys, time
from wire import Wire
c, began, waits = Wire(int(sys.argv[1]) + 1), time.monotonic(), []
while (start := time.monotonic()) < began + 14:
    reply = c("SET", "k", "1")
    if start > began + 6:
        if reply[:1] != b"-": sys.exit(3)
        waits.append(time.monotonic() - start)
    time.sleep(0.05)
median = sorted(waits)[len(waits) // 2]
print("from 6 s into the outage: %d refusals, median %.3f s, the last %s" % (len(waits), median, reply[:50]))
sys.exit(10 if median > 0.3 else 0)
PY
verdict $?
