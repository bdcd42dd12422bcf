#!/bin/bash
# A race.
# A small key is stored. Other files then take all the room on two disks of three, just as clients begin to write 1 MiB values under its hash tag.
# Those may be refused, but the key must stay readable. CONTROL=1 waits a second in between. Needs root.
. "$(dirname "$0")/../lib.sh"
inside --mount; export GOMAXPROCS=2; trap 'umount -l "$W"/n? 2>/dev/null; cleanup' EXIT
for i in 1 2 3; do mkdir $W/n$i; mount -t tmpfs -o size=600M,mode=700 tmpfs $W/n$i || broken mount; done
cluster 3
py "${CONTROL:-0}" <<'PY'
import collections, os, subprocess, sys, time
from wire import Wire
P, W = int(os.environ["P"]), os.environ["W"]
writers = [Wire(P + 1 + i % 3) for i in range(12)]
tags = [f"{{{i}}}" for i in range(12)]
assert all(writers[0]("SET", tag + "small", "1") == b"+OK" for tag in tags)
for c, tag in zip(writers, tags):  # All but the end of each command.
    c.socket.sendall(b"*3\r\n$3\r\nSET\r\n$%d\r\n%blarge\r\n$1048576\r\n%b" % (len(tag) + 5, tag.encode(), os.urandom(1 << 20)))
time.sleep(0.5)
for n in "12":  # To shrink a tmpfs to what it holds is the quickest way to fill it.
    used = os.statvfs(f"{W}/n{n}")
    subprocess.run(["mount", "-o", f"remount,size={(used.f_blocks - used.f_bfree) * used.f_bsize}", f"{W}/n{n}"], check=True)
time.sleep(int(sys.argv[1]))
for c in writers:
    c.socket.sendall(b"\r\n")
print(dict(collections.Counter(c.read()[:30] for c in writers)))
time.sleep(8)
down = sum(writers[2]("STRLEN", tag + "small") != b":1" for tag in tags)
print(down, "of", len(tags), "keys cannot be read")
sys.exit(10 if down else 0)
PY
verdict $?
