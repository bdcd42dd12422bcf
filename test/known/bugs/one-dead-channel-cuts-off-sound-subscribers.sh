#!/bin/bash
# Expected to fail: a race.
# Two of five nodes are dead with three replicas. Programs follow sound keys and channels through the agent, and one more subscribes to a channel that is down.
# The others must not be disconnected, or get "?". CONTROL=1 leaves that program out.
. "$(dirname "$0")/../lib.sh"
for i in 1 2 3 4 5; do start n$i $i; done; ALL=$(list $P 1 2 3 4 5); found $ALL --replicas 3; healthy $ALL || broken "$(tail -1 "$W/status")"
configure --channels ch:; stop n4 KILL; stop n5 KILL; sleep 3; agent
py <<'PY'
import threading
from program import *
names, wire = [kind + str(i) for kind in ("ch:", "k") for i in range(24)], node(1)
sound = [name for name, reply in zip(names, batch(wire, ["EXISTS " + name for name in names])) if not failed(reply)]
harmed = set()

def listen(name, wire):
    try:
        while wire.read()[-1] != b"$?":
            pass
    except (EOFError, OSError):
        pass
    harmed.add(name)

for name in sound:
    follower = agent()
    follower("SUBSCRIBE", name)
    threading.Thread(target=listen, args=(name, follower), daemon=True).start()
time.sleep(1)
assert not harmed
if not CONTROL:
    other = agent()
    other.send("SUBSCRIBE", next(name for name in names if name.startswith("ch:") and name not in sound))
for turn in range(40):
    for name in sound:
        must(wire, "PUBLISH" if name.startswith("ch:") else "SET", name, turn)
    time.sleep(0 if harmed else 0.5)
print(len(harmed), "of", len(sound), "sound subscribers were disconnected or got ?")
verdict(harmed)
PY
verdict $?
