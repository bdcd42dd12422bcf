#!/bin/bash
# A race.
# Nodes have 256 MiB and little data. 32 clients each send 15 plain writes of 64 KiB at a time. They may be slowed, but not refused. CONTROL=1 has two clients.
. "$(dirname "$0")/../lib.sh"
FLAGS="--max-memory 256MiB"; cluster 3
py <<'PY'
from concurrent.futures import ThreadPoolExecutor
from program import *
def write(client: int) -> list[tuple[bytes, float]]:
    wire, replies = node(1), []
    for _ in range(10):
        values, began = [os.urandom(65536) for _ in range(15)], time.monotonic()
        for n, value in enumerate(values):
            wire.send("SET", f"k{client}.{n}", value)
        replies += [(wire.read(), time.monotonic() - began) for _ in range(15)]
    return replies
replies = sum(ThreadPoolExecutor(32).map(write, range(2 if CONTROL else 32)), [])
early = [reply for reply, wait in replies if failed(reply) and wait < 0.4]  # A later refusal may be for the wait.
print(f"refused at once, of {len(replies)}: {tally(early)}")
verdict(early)
PY
verdict $?
