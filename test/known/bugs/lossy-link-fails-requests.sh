#!/bin/bash
# A race.
# Two of n1's four links lose 30% of their packets. Others could relay, but the links are kept. From 5 s on, no request may fail. CONTROL=1 loses none.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/network.sh"
cluster 5
((${CONTROL:-0})) || { lossy 30 1 2; lossy 30 1 3; }
sleep 5
py <<'PY'
from concurrent.futures import ThreadPoolExecutor
from program import *
replies, end = [], time.monotonic() + 25
def write(lane: int) -> None:
    wire = node(2 + lane % 2)
    while time.monotonic() < end:
        replies.append(wire("ONCE", f"lane{lane}@{micros()}", "INCR", len(replies)))
        time.sleep(0.1)
list(ThreadPoolExecutor(8).map(write, range(8)))
print(tally(replies))
verdict(any(map(failed, replies)))
PY
verdict $?
