#!/bin/bash
# Expected to fail: a race.
# One pipeline has WATCH, a read that is refused, UNWATCH, and then a sound transaction with its own WATCH. That must commit. CONTROL=1 has the read succeed.
. "$(dirname "$0")/../lib.sh"
cluster 3
py <<'PY'
import os, sys
from wire import Wire
w, control = Wire(int(os.environ["P"]) + 1), os.environ.get("CONTROL") == "1"
for _ in range(9 if control else 12): w("RPUSH", "{a}big", *[b"x" * 1000] * 100)
w.socket.sendall(b"WATCH {a}k\r\nLRANGE {a}big 0 -1\r\nUNWATCH\r\nWATCH {a}j\r\nMULTI\r\nINCR {a}j\r\nEXEC\r\n")
first = [w.read() for _ in range(7)][-1]
print(first)
sys.exit(0 if isinstance(first, list) else 10)
PY
verdict $?
