#!/bin/bash
# A race.
# A follower sends PSUBSCRIBE of its pattern again, as a key is deleted. It must be told of the deletion. CONTROL=1 does not repeat it.
. "$(dirname "$0")/../lib.sh"
cluster 3
py <<'PY'
import random, time
from program import CONTROL, node, verdict

writer, follower, view = node(2), node(1, 3), {}
def read():
    message = follower.read()
    if message[1] == b"$pmessage":
        view[message[3][1:].decode()] = b" " in message[4]
    return message[1]

follower("PSUBSCRIBE", "{p}*")
for i in range(1000):
    writer("SET", key := f"{{p}}{i}", 1)
    while not view.get(key):
        read()
    writer.send("DEL", key)
    time.sleep(random.random() / 500)
    if not CONTROL:
        follower.send("PSUBSCRIBE", "{p}*")
    assert writer.read() == b":1"
    follower.send("PING")
    while read() != b"$pong":
        pass
try:
    while True:
        read()
except TimeoutError:
    print(sum(view.values()), "of 1000 deletions never came")
verdict(any(view.values()))
PY
verdict $?
