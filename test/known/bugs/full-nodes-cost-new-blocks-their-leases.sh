#!/bin/bash
# Expected to fail: a race.
# Every node is at --max-clients. A Python client whose calls are served must keep the lease of a new block,
# but its renewals need a new connection. CONTROL=1 leaves the nodes room.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/package.sh"
FLAGS="--max-clients 50"; cluster 3
py <<'PY'
import contextlib, os, socket, time, redis
from regrid_redis import Registers, exactly_once
P, others = int(os.environ["P"]), []
client = exactly_once(redis.Redis(port=P + 1)); client.incr("n")
for node in [1, 2, 3] * (30 if os.environ.get("CONTROL") else 60):
    with contextlib.suppress(OSError):
        others.append(other := socket.create_connection(("127.0.0.1", P + node), 5)); other.send(b"PING\r\n"); other.recv(99)
with Registers(client).lease("job", "me", 3) as lease:
    for _ in range(70): time.sleep(0.1); client.incr("n")
    print("70 calls were served, and the lease is", "held" if lease.remaining() else "lost"); os._exit(0 if lease.remaining() else 10)
PY
verdict $?
