#!/bin/bash
# Expected to fail.
# Each node's uplink carries 8 Mbit/s. One value of 1 MiB is written, and then a small key of the same slot, which must be served within 0.4 s.
# CONTROL=1 has the small key in another slot of that owner.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/network.sh"
narrow 8 1 2 3; PATIENCE=2; cluster 3
py <<'PY'
from program import *
large, small, tag, waits = node(1), node(1), tag_of(1), []
key = next(k for n in range(1000) if owner(k := f"small{n}") == 1) if CONTROL else tag + "small"
for _ in range(6):  # The first few teach the node how narrow its links are.
    large.send("SET", tag + "large", os.urandom(1 << 20))
    time.sleep(0.05)
    began = time.monotonic()
    must(small, "INCR", key)
    waits.append(round(time.monotonic() - began, 2))
    large.read()
    time.sleep(3)
print("the small key was served after", waits, "s")
verdict(sorted(waits)[2] > 0.4)
PY
verdict $?
