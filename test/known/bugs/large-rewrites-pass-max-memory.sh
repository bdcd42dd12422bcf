#!/bin/bash
# A race.
# The nodes have the least budget, and are half full. Twelve clients then replace eight values of 1 MiB, one SET at a time each,
# so the data does not grow. Refusals are fine, but no node may pass --max-memory. CONTROL=1: the values have 1 KiB.
. "$(dirname "$0")/../lib.sh"

MB=${MB:-128}; FLAGS="--max-memory ${MB}MiB"; cluster 3
py "${CONTROL:-0}" "${CLIENTS:-12}" "$(mebibytes 1 memory_limit_bytes)" <<'PY' || broken "the clients"
import collections, os, random, sys, threading, time
from wire import Wire
P, size, clients, limit = int(os.environ["P"]), 1024 if sys.argv[1] == "1" else 1 << 20, int(sys.argv[2]), int(sys.argv[3])
w, small = Wire(P + 1), os.urandom(1000)
for first in range(0, limit * 450, 200):
    for i in range(200):
        w.send("SET", f"small:{first + i}", small)
    for i in range(200):
        w.read()
replies, end = collections.Counter(), time.monotonic() + 15

def rewrite(i):
    c = Wire(P + 1 + i % 3)
    while time.monotonic() < end:
        try:
            replies[c("SET", f"large:{i % 8}", os.urandom(size))[:13]] += 1
        except (OSError, EOFError):
            c = Wire(P + 1 + i % 3)

threads = [threading.Thread(target=rewrite, args=(i,)) for i in range(clients)]
[t.start() for t in threads], [t.join() for t in threads]
print(dict(replies))
PY
echo "data: $(mebibytes 1 memory_used_bytes) of $(mebibytes 1 memory_limit_bytes) MiB"
peak=$(peak); echo "peak resident $peak MiB, with --max-memory ${MB}MiB"; ((peak <= MB))
