#!/bin/bash
# Expected to fail.
# Two waiters stand in a lease's line. The first is alive, but each of its requests takes 0.3 s. It must still be served first. CONTROL=1 has both near.
. "$(dirname "$0")/../lib.sh"
cluster 1
py <<'PY'
from concurrent.futures import ThreadPoolExecutor
from program import *
holder, served = node(1), []
token = must(holder, "LEASE.ACQUIRE", "k", "holder", 60000)[2][1:]
def wait(name: str, ticket: bytes, delay: float) -> None:
    wire = node(1)
    def ask(*command: object) -> Any:
        time.sleep(delay)
        return [word[1:] for word in must(wire, *command)[1:]]
    while (reply := ask("LEASE.ACQUIRE", "k", name, 60000, "TICKET", ticket))[0] != b"1":
        _, version, _, ticket, pause = reply
        time.sleep(int(pause) / 1000)
        if version != b"0":
            ask("REG.WAIT", "k", version, 10000)
    served.append(name)
    ask("LEASE.RELEASE", "k", reply[1])
with ThreadPoolExecutor() as pool:
    waits = [pool.submit(wait, name, must(holder, "LEASE.ACQUIRE", "k", name, 60000, "TICKET", "")[4][1:], delay)
             for name, delay in (("first", 0 if CONTROL else 0.3), ("second", 0))]
    time.sleep(4)  # Turns are longer just after a takeover.
    must(holder, "LEASE.RELEASE", "k", token)
    [w.result() for w in waits]
print("served:", *served)
verdict(served != ["first", "second"])
PY
verdict $?
