#!/bin/bash
# A race.
# Five nodes have equal uplinks of 20 Mbit/s, and the writers of one key fill its owner's. No node is worse than another, so none may have to give up
# its slots. CONTROL=1 writes small values.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/network.sh"
cluster 5; narrow 20 1 2 3 4 5
while sleep 0.5; do for i in 1 2 3 4 5; do metrics $i | grep -qx 'regrid_benched 1' && echo n$i; done; done >"$W/benched" & PID[watch]=$!
py <<'PY' || broken writers
from program import *
writers, replies, end = [node(owner("k")) for _ in range(16)], [], time.monotonic() + 15
while time.monotonic() < end:
    for wire in writers:
        wire.send("SET", "k", os.urandom(10 if CONTROL else 1 << 20))
    replies += [wire.read() for wire in writers]
    time.sleep(0.01)
print(tally(replies))
PY
echo "benched: $(sort -u "$W/benched" | paste -s)"; [ ! -s "$W/benched" ]
