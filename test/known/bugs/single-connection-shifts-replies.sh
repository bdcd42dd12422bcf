#!/bin/bash
# Expected to fail.
# Blocking redis-py with single_connection_client. A call is interrupted before it reads its reply, as by a signal's handler. The next must get its own reply.
# CONTROL=1 has a pool, as by default. Needs the Python that test/clients/run.sh installs.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/../clients/environment.sh"
cluster 3
PYTHONPATH=$KNOWN/../../clients/python timeout 100 "$tools/bin/python" - <<'PY'; verdict $?
import os, sys, unittest.mock, redis
from regrid_redis import exactly_once
client = exactly_once(redis.Redis("127.0.0.1", int(os.environ["P"]) + 1, single_connection_client=not os.environ.get("CONTROL")), timeout=60)
client.set("k", 5)
try:
    with unittest.mock.patch.object(redis.connection.AbstractConnection, "read_response", side_effect=KeyboardInterrupt):
        client.get("k")
except KeyboardInterrupt:
    pass
reply = client.incr("k")
print("INCR of 5 gave", reply)
sys.exit(0 if reply == 6 else 10)
PY
