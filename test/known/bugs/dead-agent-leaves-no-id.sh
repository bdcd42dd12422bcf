#!/bin/bash
# Expected to fail.
# A write runs while its agent is frozen, and the agent then dies. The caller must get the outcome, or an id to ask for it. CONTROL=1 wakes the agent.
. "$(dirname "$0")/../lib.sh"
cluster 1; agent --timeout 60s
AGENT=${PID[agent]} py <<'PY'
import signal
from program import *
wire, pid = agent(), int(os.environ["AGENT"])
must(wire, "SET", "rides", 0)
signal_nodes(signal.SIGSTOP, 1)
time.sleep(0.1)
wire.send("INCR", "rides")
time.sleep(0.2)
os.kill(pid, signal.SIGSTOP)
signal_nodes(signal.SIGCONT, 1)
time.sleep(0.5)
os.kill(pid, signal.SIGCONT if CONTROL else signal.SIGKILL)
try:
    print(wire.read())
except (EOFError, ConnectionError):
    print("the caller has only a broken connection, and the key holds", must(node(1), "GET", "rides"))
    verdict(True)
PY
verdict $?
