#!/bin/bash
# A race.
# --max-memory bounds the whole process. Three nodes of 256 MiB are half full. Clients then pipeline a SETRANGE that
# makes a value of 1 MB, and its DEL. Refusals are fine, but no node may pass its budget. CONTROL=1: the values have 1 KB.
# LOAD=script: they run a script that makes and drops 7 MB of strings instead (shows with GOMAXPROCS=16 on five cores).
. "$(dirname "$0")/../lib.sh"

MB=${MB:-256}; FLAGS="--max-memory ${MB}MiB"; cluster 3
py "$(mebibytes 1 memory_limit_bytes)" <<'PY' || broken "the clients"
import collections, os, sys, threading, time
from wire import Wire
env = os.environ.get
P, size, depth = int(env("P")), 1000 if env("CONTROL") else 1000000, int(env("DEPTH", 32))
w, small = Wire(P + 1), os.urandom(1000)
for first in range(0, int(sys.argv[1]) * int(env("FILL", 40)) * 9, 500):
    for i in range(500): w.send("SET", f"small:{first + i}", small)
    for i in range(500): w.read()
replies, end = collections.Counter(), time.monotonic() + int(env("SECS", 12))

def command(i, j):
    key = f"g{i}.{j // 2 % 4}"
    if env("LOAD") == "script": return "EVAL", "local n=0 for i=1,7 do n=n+#string.rep('x',ARGV[1]-i) end return n", 1, key, size
    return ("DEL", key) if j % 2 else ("SETRANGE", key, size, "x")

def client(i):
    c = Wire(P + 1 + i % 3)
    while time.monotonic() < end:
        for j in range(depth): c.send(*command(i, j))
        for j in range(depth): r = c.read(); replies[r[:12] if r[:1] == b"-" else "ok"] += 1

threads = [threading.Thread(target=client, args=(i,)) for i in range(int(env("CLIENTS", 200)))]
[t.start() for t in threads], [t.join() for t in threads]
print(dict(replies))
PY
echo "data: $(mebibytes 1 memory_used_bytes) of $(mebibytes 1 memory_limit_bytes) MiB"
peak=$(peak); echo "peak resident $peak MiB, with --max-memory ${MB}MiB"; ((peak <= MB))
