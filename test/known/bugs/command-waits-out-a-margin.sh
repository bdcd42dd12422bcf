#!/bin/bash
# Expected to fail.
# A key lasts 30 s, and its time has been asked for. A read just after that time must take under 0.1 s. CONTROL=1 does not ask.
. "$(dirname "$0")/../lib.sh"
cluster 1
py <<'PY'
from program import *
wire, ends = node(1), {}
for key in "abc":
    must(wire, "SET", key, 1, "PX", 30000)
    ends[key] = time.monotonic() + 30
    must(wire, "EXISTS" if CONTROL else "PTTL", key)
    time.sleep(0.5)
waits = []
for key, end in ends.items():
    time.sleep(max(end + 0.01 - time.monotonic(), 0))
    began = time.monotonic()
    must(wire, "GET", key)
    waits.append(round(time.monotonic() - began, 3))
print("the reads took", waits)
verdict(sorted(waits)[1] > 0.1)
PY
verdict $?
