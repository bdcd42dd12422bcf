#!/bin/bash
# Expected to fail: a race.
# After a restart of their owner, one DEL names six sorted sets of one hash tag, with 220,000 long members together. It must be answered within a second, and other keys get no error.
# Nothing bounds a step over several collections. So it is with a new owner's first transaction. The nodes share one core with two busy
# loops, so that a quarter of the data that shows it on whole cores is enough. CONTROL=1 deletes small sets of that tag.
. "$(dirname "$0")/../lib.sh"
export GOMAXPROCS=2; FLAGS="--max-memory 2GiB"; cluster 3
py <<'PY' || broken "the fill"
from program import *
wire = node(1)
for k in range(6):
    must(wire, "ZADD", f"{{board}}:small{k}", 1, "rider")
    for first in range(0, 36000, 4000):
        must(wire, "ZADD", f"{{board}}:large{k}", *(word for n in range(first, first + 4000) for word in (1, f"{n:0400}")))
PY
healthy $ALL || broken "not healthy after the fill"
owner=$(py <<<'from program import *; print(owner("{board}"))') || broken "no owner"
stop n$owner; start n$owner $owner; healthy $ALL || broken "not healthy after the restart"
for n in n1 n2 n3; do taskset -apc "${ONE_CORE##* }" ${PID[$n]} >/dev/null; done; crowd 2
py <<'PY'
import threading
from program import *
replies = []

def others(wire):
    while True:
        replies.append(wire("INCR", f"other:{len(replies)}"))
        time.sleep(0.02)

for i in 1, 2, 3:
    threading.Thread(target=others, args=(node(i),), daemon=True).start()
time.sleep(2)
assert not any(map(failed, replies)), "the machine is too busy"
began = time.monotonic()
reply = node(1)("DEL", *(f"{{board}}:{'small' if CONTROL else 'large'}{k}" for k in range(6)))
took = time.monotonic() - began
time.sleep(2)
print(f"DEL: {reply[:40]} after {took:.2f} s; other keys:", tally(replies[:]))
verdict(took > 1 or failed(reply) or any(map(failed, replies)))
PY
verdict $?
