#!/bin/bash
# A race.
# A million keys with one hash tag are written while one node of three is away. It returns, and another dies at once.
# A majority is up, so adds to another key of the tag must go on. CONTROL=1: the million have no tag.
. "$(dirname "$0")/../lib.sh"
cluster 3
tag='{city}'; [ -z "${CONTROL:-}" ] || tag=
stop n3 KILL
seq -f "SET ${tag}driver:%.0f $(printf %064d 0)" 1000000 | pipe 1 >/dev/null
start n3 3; stop n2 KILL
py <<'PY'
import collections, os, sys, time
from wire import Wire
c, seen, began = Wire(int(os.environ["P"]) + 1), collections.Counter(), time.time()
while (reply := c("INCR", "{city}promo"))[:1] == b"-" and time.time() < began + 20:
    seen[reply[:16]] += 1
print(f"served after {time.time() - began:.1f} s; errors: {dict(seen)}")
sys.exit(10 if seen else 0)
PY
verdict $?
