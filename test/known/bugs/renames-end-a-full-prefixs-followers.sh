#!/bin/bash
# A race.
# A prefix without a hash tag has 65,536 keys, and never more: they are only renamed. Its follower must not be told that it has too many.
# CONTROL=1 overwrites the keys.
. "$(dirname "$0")/../lib.sh"
cluster 3
py <<'PY'
import threading
from program import *
writer, errors = node(1), []
def write(generation: int) -> None:
    for start in range(0, 65536, 2048):
        names = [(f"city:{{{i % 4}}}{generation - 1}:{i}", f"city:{{{i % 4}}}{generation}:{i}") for i in range(start, start + 2048)]
        batch(writer, [f"RENAME {old} {new}" if generation else f"SET {new} 1" for old, new in names])
def follow() -> None:
    follower = node(2)
    follower.send("PSUBSCRIBE", "city:*")
    while not failed(message := follower.read()):
        pass
    errors.append(message)
write(0)
threading.Thread(target=follow, daemon=True).start()
for generation in range(1, 6):
    write(0 if CONTROL else generation)
print("DBSIZE", writer("DBSIZE"), "and the follower's errors:", errors)
verdict(any(b"more than 65536" in error for error in errors))
PY
verdict $?
