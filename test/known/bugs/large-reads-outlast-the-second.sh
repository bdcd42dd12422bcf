#!/bin/bash
# Expected to fail.
# A client pipelines 100 reads of 1 MiB, and takes in 50 MiB a second. All must be answered within a second, if only with an error.
# CONTROL=1 reads a small value.
. "$(dirname "$0")/../lib.sh"
cluster 3
py <<'PY'
import os, socket, sys, time
from wire import Wire
port = int(os.environ["P"]) + 1
assert Wire(port)("SET", "k", "v" * (1 if os.environ.get("CONTROL") == "1" else 1 << 20)) == b"+OK"
s = socket.create_connection(("127.0.0.1", port)); f = s.makefile("rb"); began = time.time()
s.sendall(b"REG.GET k\r\n" * 100 + b"PING\r\n")
while (line := f.readline()) not in (b"+PONG\r\n", b""): time.sleep(len(line) / (50 << 20))
took = time.time() - began
print("the last was answered after %.2f s" % took)
sys.exit(10 if took > 1 else 0)
PY
verdict $?
