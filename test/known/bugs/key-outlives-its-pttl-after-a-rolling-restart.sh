#!/bin/bash
# Expected to fail: a race.
# Keys last 30 s. A caller asks for their PTTL, and waits for that and 30 ms more. Meanwhile the nodes are restarted in turn. The keys must then be gone.
# Only the owner that answered PTTL remembers it. CONTROL=1 restarts no node.
. "$(dirname "$0")/../lib.sh"
cluster 3
py <<'PY' >"$W/ends" || broken "the keys were not set"
from program import *
wire = node(1)
for n in range(8):
    must(wire, "SET", f"window:{n}", 100, "PX", 30000)
    print(int(must(wire, "PTTL", f"window:{n}")[1:]) / 1000 + time.monotonic() + 0.03)
    time.sleep(0.4)
PY
[ -n "${CONTROL:-}" ] || for i in 1 2 3; do stop n$i; start n$i $i; healthy $ALL || broken "$(tail -1 "$W/status")"; done
py <<'PY'
from program import *
wire, found = node(1), 0
for n, end in enumerate(open(os.environ["W"] + "/ends")):
    time.sleep(max(float(end) - time.monotonic(), 0))
    found += wire("GET", f"window:{n}") == b"$100"
print(found, "of 8 keys were still there")
verdict(found)
PY
verdict $?
