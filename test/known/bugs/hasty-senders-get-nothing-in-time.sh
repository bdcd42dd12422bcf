#!/bin/bash
# Expected to fail: a race.
# Clients keep a node busy with a quarter of a second's scripts, and each gives up after 100 ms. Served newest first, or refused, most would have an answer
# by then. At least a fifth must. CONTROL=1 has four clients.
. "$(dirname "$0")/../lib.sh"
cluster 1
py <<'PY'
from concurrent.futures import ThreadPoolExecutor
from program import *
def call(wire: Wire, lane: int) -> float:
    began = time.monotonic()
    reply = wire("ONCE", f"lane{lane}@{micros()}", "EVAL", "for i = 1, 50000 do end return redis.call('INCR', KEYS[1])", 1, "k")
    assert not failed(reply) or b"TRYAGAIN" in reply or b"UNKNOWN" in reply, reply
    return time.monotonic() - began
def flood(clients: int, seconds: float) -> list[float]:
    def send(lane: int) -> list[float]:
        wire, waits = node(1), []
        while time.monotonic() < end:
            waits.append(call(wire, lane))
        return waits
    end = time.monotonic() + seconds
    return sum(ThreadPoolExecutor(clients).map(send, range(clients)), [])
clients = 4 if CONTROL else len(flood(64, 1)) // 4
waits = flood(clients, 6)
share = sum(w < 0.1 for w in waits) / len(waits)
print(f"{clients} clients had {share:.0%} of {len(waits)} commands answered within 100 ms")
verdict(share < 0.2)
PY
verdict $?
