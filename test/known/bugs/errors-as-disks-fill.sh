#!/bin/bash
# Expected to fail: a race.
# Eight writers fill three equal disks with values of 50 KB, one command at a time each. None may get an error but "the disk is full". Needs root.
. "$(dirname "$0")/../lib.sh"
inside --mount; export GOMAXPROCS=2; trap 'umount -l "$W"/n? 2>/dev/null; cleanup' EXIT
for i in 1 2 3; do mkdir $W/n$i; mount -t tmpfs -o size=256M,mode=700 tmpfs $W/n$i || broken mount; done
cluster 3
py <<'PY'
import collections, os, sys, threading, time
from wire import Wire
P, replies, value = int(os.environ["P"]), collections.Counter(), os.urandom(50000)
def write(w):
    c, end, i = Wire(P + 1 + w % 3), time.monotonic() + 60, 0
    while time.monotonic() < end:
        reply, i = c("SET", f"k{w}.{i}", value)[:30], i + 1
        replies[reply] += 1
        if b"disk is" in reply:
            end = min(end, time.monotonic() + 2)
threads = [threading.Thread(target=write, args=(w,)) for w in range(8)]
[t.start() for t in threads], [t.join() for t in threads]
print(dict(replies))
sys.exit(10 if any(r[:1] == b"-" and b"disk is" not in r for r in replies) else 0)
PY
verdict $?
