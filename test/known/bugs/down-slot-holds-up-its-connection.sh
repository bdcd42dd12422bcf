#!/bin/bash
# Expected to fail: a race.
# Two of five nodes are dead with three replicas. A client of the agent asks for a key that is down, and just after that writes a sound key.
# That write must run within 2 s, though its reply has to wait. CONTROL=1 asks for a sound key first.
. "$(dirname "$0")/../lib.sh"
for i in 1 2 3 4 5; do start n$i $i; done; ALL=$(list $P 1 2 3 4 5); found $ALL --replicas 3; healthy $ALL || broken "$(tail -1 "$W/status")"
stop n4 KILL; stop n5 KILL; sleep 3; agent
py <<'PY'
from program import *
wire, client, keys = node(1), agent(), [f"k{n}" for n in range(100)]
down = set(keys)
for _ in range(3):
    down &= {key for key, reply in zip(keys, batch(wire, ["EXISTS " + key for key in keys])) if failed(reply)}
sound = next(key for key in keys if key not in down)
must(client, "SET", sound, "old")
client.send("GET", sound if CONTROL else down.pop())
time.sleep(0.5)
client.send("SET", sound, "new")
time.sleep(2)
print("after 2 s the sound key holds", value := must(wire, "GET", sound))
verdict(value != b"$new")
PY
verdict $?
