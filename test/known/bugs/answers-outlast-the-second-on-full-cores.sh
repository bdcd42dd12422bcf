#!/bin/bash
# Expected to fail: a race.
# Three nodes share one core with 24 busy loops, and 600 clients send one write at a time each. All must be answered within a second, if only with an error.
# CONTROL=1 has no loops, and 6 clients.
. "$(dirname "$0")/../lib.sh"
UNDER=$ONE_CORE; cluster 3
((${CONTROL:-0})) || crowd 24
py <<'PY'
import selectors
from program import *
ready, sent, waits, value = selectors.DefaultSelector(), {}, [], os.urandom(20000)
def send(wire: Wire) -> None:
    wire.send("REG.SET", micros() % 5000, value)
    sent[wire] = time.monotonic()
for wire in [node(1 + i % 3) for i in range(6 if CONTROL else 600)]:
    ready.register(wire.socket, selectors.EVENT_READ, wire)
    send(wire)
end = time.monotonic() + 10
while (now := time.monotonic()) < end:
    answered = [key.data for key, _ in ready.select(0.01)]
    for wire in answered:
        wire.read()
        send(wire)
    waits.append(now - min(sent.values()))  # That one was still unanswered, however slow this program is.
print(f"the longest wait was {max(waits):.2f} s")
verdict(max(waits) > 1)
PY
verdict $?
