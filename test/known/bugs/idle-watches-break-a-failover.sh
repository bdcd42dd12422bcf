#!/bin/bash
# A race.
# Five nodes share three cores, and four have a subscriber to 20,000 keys that never change. The fifth is killed.
# 300 writes with ids, to other keys, must then succeed. CONTROL=1 leaves the subscribers out.
. "$(dirname "$0")/../lib.sh"
tools python3 taskset
UNDER="taskset -c $(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[-3:], sep=",")')"
cluster 5
py "${PID[n5]}" $((${CONTROL:-0} ? 0 : 20000)) <<'PY'
import collections, os, signal, sys, time
from wire import Wire
base, victim, keys = int(os.environ["P"]), int(sys.argv[1]), int(sys.argv[2])
subscribers = [Wire(base + n) for n in (1, 2, 3, 4)]
for c in subscribers:
    for i in range(0, keys, 1000):
        c.send("SUBSCRIBE", *("z%d" % k for k in range(i, i + 1000)))
        for _ in range(2000):
            if c.read()[0] != b"*": sys.exit(3)
time.sleep(2)
c = Wire(base + 1)
def writes(when):
    start = time.monotonic()
    for k in range(300): c.send("ONCE", "l%d.%s@%d" % (k, when, time.time_ns() // 1000), "INCR", "w%d" % k)
    errors = collections.Counter(r.split()[0] for r in (c.read() for _ in range(300)) if r[:1] == b"-")
    print(when, "the kill: %.2f s," % (time.monotonic() - start), "errors", dict(errors))
    return errors
if writes("before"): sys.exit(3)
os.kill(victim, signal.SIGKILL)
sys.exit(10 if writes("at") else 0)
PY
verdict $?
