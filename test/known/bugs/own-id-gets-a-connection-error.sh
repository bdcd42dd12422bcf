#!/bin/bash
# Expected to fail.
# A write under the caller's own id has run. Its repeat needs a new connection while all nodes are dead. It should get UNKNOWN with its id.
# CONTROL=1 has the repeat find an open connection.
. "$(dirname "$0")/../lib.sh"
cluster 3
redis_py <<'PY'
import os, signal, sys, time, redis
from regrid_redis import exactly_once, unknown_id
r = exactly_once(redis.Redis("127.0.0.1", int(os.environ["P"]) + 1))
words = "ONCE", f"till:{time.time_ns() // 1000}", "INCRBY", "k", 5
r.execute_command(*words)
for pid in os.environ["PIDS"].split(): os.kill(int(pid), signal.SIGKILL)
time.sleep(1)
if not os.environ.get("CONTROL"): r.connection_pool.disconnect()
try: r.execute_command(*words)
except redis.RedisError as error: print(error); sys.exit(0 if unknown_id(error) else 10)
PY
verdict $?
