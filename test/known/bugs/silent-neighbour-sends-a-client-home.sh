#!/bin/bash
# Expected to fail.
# One node of five is frozen, and the clients' own node then freezes too. Three serve, so no write should fail at a timeout of 2.5 s.
# CONTROL=1 kills the first instead.
. "$(dirname "$0")/../lib.sh"
cluster 5
redis_py <<'PY'
import os, signal, sys, time, redis
from concurrent.futures import ThreadPoolExecutor
from regrid_redis import exactly_once
pids = [int(pid) for pid in os.environ["PIDS"].split()]
clients = [exactly_once(redis.Redis("127.0.0.1", int(os.environ["P"]) + 1), timeout=2.5) for _ in range(60)]
for client in clients: client.incr("k")
os.kill(pids[4], signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGSTOP)
time.sleep(4); os.kill(pids[0], signal.SIGSTOP)
with ThreadPoolExecutor(len(clients)) as threads: writes = [threads.submit(client.incr, "k") for client in clients]
failed = sum(write.exception() is not None for write in writes)
print(failed, "of", len(writes), "writes failed")
sys.exit(10 if failed else 0)
PY
verdict $?
