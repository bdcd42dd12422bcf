#!/bin/bash
# Expected to fail: a race.
# 20 programs listen to 400 channels each through an agent with a timeout of 2 s. The node that carries them is killed, and every slot keeps its majority.
# The agent subscribes again one channel at a time, and none may be disconnected meanwhile. CONTROL=1 has 10 channels each.
. "$(dirname "$0")/../lib.sh"
cluster 3; configure --channels ch:; agent --timeout 2s
py <<'PY'
import signal, threading, urllib.request
from program import *
each, closed = 10 if CONTROL else 400, []

def listen(wire):
    try:
        while True:
            wire.read()
    except (EOFError, OSError):
        closed.append(wire)

def watchers(i):
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{int(os.environ['P']) + 40 + i}/metrics").read()
    return float(text.split(b"\nregrid_watchers ")[1].split()[0])

for program in range(20):
    wire = agent()
    for first in range(0, each, 10):
        wire.send("SUBSCRIBE", *(f"ch:{program}:{first + i}" for i in range(10)))
        assert all(wire.read()[1] == b"$subscribe" for _ in range(10))
    threading.Thread(target=listen, args=(wire,), daemon=True).start()
assert not closed, "a program was disconnected before any fault"
signal_nodes(signal.SIGKILL, max((1, 2, 3), key=watchers))
time.sleep(5)
print(len(closed), "of 20 programs are disconnected")
verdict(closed)
PY
verdict $?
