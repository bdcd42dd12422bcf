#!/bin/bash
# Expected to fail: a race.
# 200 clients repeat a write of 100 KB each under its id, behind uplinks of 4 Mbit/s, with a retry window of 4 s. None may get only errors and then
# IDEXPIRED, which leaves its outcome unknown for good. CONTROL=1 leaves the links wide.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/network.sh"
for i in 1 2 3; do start n$i $i; done
ALL=$(list $P 1 2 3); found $ALL --retry-window 4s; healthy $ALL || broken "$(tail -1 "$W/status")"
((${CONTROL:-0})) || narrow 4 1 2 3
py <<'PY'
from concurrent.futures import ThreadPoolExecutor
from program import *
end = time.monotonic() + 40
def write(n: int) -> bytes:
    global end
    wire, command = node(1 + n % 3), ("ONCE", f"lane{n}@{micros()}", "SET", f"k{n % 20}", os.urandom(100000))
    while failed(reply := wire(*command)) and time.monotonic() < end:
        if b"IDEXPIRED" in reply:
            end = 0
            break
        time.sleep(0.2)
    return reply
replies = list(ThreadPoolExecutor(200).map(write, range(200)))
print("the last replies:", tally(replies))
verdict(any(b"IDEXPIRED" in r for r in replies))
PY
verdict $?
