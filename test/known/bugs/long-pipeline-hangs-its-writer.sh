#!/bin/bash
# Expected to fail.
# A client sends a whole pipeline before it reads, as redis-py does. With 100 MB of commands and as much of replies, the node stops reading, and both
# wait for good. The client must get its replies, or be cut off. CONTROL=1 sends 1 MB.
. "$(dirname "$0")/../lib.sh"
cluster 1
py <<'PY'
from program import *
wire, key, count = node(1, timeout=10), "k" * 1000, 1000 if CONTROL else 100000
must(wire, "SET", key, "v" * 1000)
try:
    for sent in range(count):
        wire.send("GET", key)
except TimeoutError:
    print(f"the node has read nothing for 10 s, after {sent} commands")
    verdict(True)
print(tally(wire.read() for _ in range(count)))
PY
verdict $?
