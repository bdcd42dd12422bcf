#!/bin/bash
# Expected to fail: a race.
# 4,000 idle workers wait with BLPOP through an agent on one core. Another client's INCR must not take twenty times as long as before.
# Each waiter's connection has a watchdog that fires every 4 ms. CONTROL=1 has the workers connected, and not waiting.
. "$(dirname "$0")/../lib.sh"
ulimit -n 9000 || exit 3; in_memory n1 n2 n3; cluster 3; GOMAXPROCS=1 agent
py <<'PY'
import statistics
from program import *
light, workers = agent(), []

def measure():
    waits, until = [], time.monotonic() + 2
    while (began := time.monotonic()) < until:
        light("INCR", "rides")
        waits.append(time.monotonic() - began)
    print(f"beside {len(workers)} workers an INCR takes {statistics.median(waits) * 1000:.1f} ms")
    return statistics.median(waits)

alone = measure()
for n in range(4000):
    workers.append(agent())
    workers[-1].send(*(["PING"] if CONTROL else ["BLPOP", f"queue:{n}", 0]))
    time.sleep(0.001)
time.sleep(3)
verdict(measure() > max(20 * alone, 0.01))
PY
verdict $?
