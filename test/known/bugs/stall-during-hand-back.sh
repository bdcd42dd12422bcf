#!/bin/bash
# A race.
# Five nodes under a light load. n1 has been restarted, and is being handed its slots
# back, when its disk stalls for 3 s (fsfreeze). The clients of the four sound nodes must see no error. Needs root.
# CONTROL=1 stalls the disk only once n1 has all its slots.
export TMPDIR=/dev/shm # so that the freeze cannot slow the other nodes' disks
. "$(dirname "$0")/../lib.sh"
inside --mount; tools python3 fsfreeze mkfs.ext4
trap 'fsfreeze -u "$W/n1" 2>/dev/null; for p in "${PID[@]}"; do kill -9 $p; wait $p; done 2>/dev/null; umount -l "$W/n1"; cleanup' EXIT
mkdir "$W/n1"; truncate -s 200M "$W/disk"; mkfs.ext4 -q "$W/disk" && mount -o loop "$W/disk" "$W/n1" || broken mount
export GOMAXPROCS=2; cluster 5
cat >"$W/load.py" <<'Y'
import os, socket, sys, threading, time
base, folder, seen, counts = int(sys.argv[1]), sys.argv[2], [], [0] * 8
def run(w):
    s = socket.create_connection(('127.0.0.1', base + 2 + w % 4)); f = s.makefile('rb')
    while not os.path.exists(folder + '/end'):
        counts[w] += 1; watched = os.path.exists(folder + '/watch'); t = time.time()
        s.sendall(b'SET k%d:%d v\r\n' % (w, counts[w] % 5000)); reply = f.readline()
        if watched: seen.append((time.time() - t, reply))
threads = [threading.Thread(target=run, args=(w,)) for w in range(8)]
[t.start() for t in threads]; [t.join() for t in threads]
errors = [reply for _, reply in seen if reply[:1] != b'+']
print('at the sound nodes: %d writes, %d waited over 0.5 s, longest %.2f s, %d errors' % (len(seen), sum(d > .5 for d, _ in seen), max(seen)[0], len(errors)), errors[:1])
sys.exit(10 if errors else 0)
Y
owned() { metrics 1 | awk '$1 == "regrid_slots_owned" { print $2 }'; }
for round in 1 2 3; do
	rm -f "$W/end" "$W/watch"; python3 "$W/load.py" $P "$W" & PID[load]=$!
	sleep 1; stop n1; start n1 1
	if [ -n "${CONTROL:-}" ]; then healthy $ALL || broken status; else for ((n = 0; n < 1000 && $(owned) < 300; n++)); do sleep 0.02; done; fi
	echo -n "n1 owns $(owned) slots; "; touch "$W/watch"; fsfreeze -f "$W/n1"; sleep 3; touch "$W/end"; wait ${PID[load]}; judge $?; unset 'PID[load]'
	fsfreeze -u "$W/n1"; healthy $ALL || broken status
done
exit $WRONG
