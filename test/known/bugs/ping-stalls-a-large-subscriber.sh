#!/bin/bash
# Expected to fail: a race.
# A client of the agent watches 30,000 keys, which change 5,000 times a second. It then sends PINGs, as libraries do.
# They must be answered, and its messages stay current. The agent walks all its keys for each message while a PING is open. CONTROL=1 sends none.
. "$(dirname "$0")/../lib.sh"
in_memory n1 n2 n3; cluster 3; agent
py <<'PY'
import threading
from program import *
KEYS, RATE = 30000, 5000
subscriber, writer, lags, pings, pongs = agent(), node(1), [], [], []
for start in range(0, KEYS, 1000):
    subscriber.send("SUBSCRIBE", *(f"driver:{i}" for i in range(start, start + 1000)))
assert all(isinstance(subscriber.read(), list) for _ in range(2 * KEYS))

def listen():
    while True:
        if (reply := subscriber.read())[1] == b"$message":
            lags.append(time.monotonic() - float(reply[3].split()[1]))
        else:
            pongs.append(reply)

def write():
    began = time.monotonic()
    for n in range(0, 100 * RATE, 10):
        time.sleep(max(began + n / RATE - time.monotonic(), 0))
        batch(writer, [f"SET driver:{i * 7919 % KEYS} {time.monotonic()}" for i in range(n, n + 10)])

def is_sound(pinging):
    start = len(lags)
    for _ in range(40):
        if pinging:
            pings.append(subscriber.send("PING"))
        time.sleep(0.1)
    some = sorted(lags[start:]) or [99]
    print(f"{len(some)} messages, with a median age of {some[len(some) // 2]:.3f} s; {len(pongs)} of {len(pings)} PINGs answered")
    return some[len(some) // 2] < 0.5 and len(pongs) >= len(pings) - 10

for work in listen, write:
    threading.Thread(target=work, daemon=True).start()
assert is_sound(False), "not sound before the first PING"
os._exit(0 if all(is_sound(not CONTROL) for _ in range(4)) else 10)
PY
verdict $?
