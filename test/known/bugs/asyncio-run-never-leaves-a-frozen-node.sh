#!/bin/bash
# Expected to fail.
# An asyncio client is used by one asyncio.run for each call, which gives up after 0.2 s. Its node freezes, and two of three serve. A call should succeed within 8 s.
# CONTROL=1 keeps one loop.
. "$(dirname "$0")/../lib.sh"
cluster 3
redis_py <<'PY'
import asyncio, os, signal, time, redis.asyncio
from regrid_redis.asyncio import exactly_once
r = exactly_once(redis.asyncio.Redis(host="127.0.0.1", port=int(os.environ["P"]) + 1))
run = asyncio.Runner().run if os.environ.get("CONTROL") else asyncio.run
async def call(seconds):
    try:
        async with asyncio.timeout(seconds): return await r.incr("k")
    except TimeoutError: return None
assert run(call(30))
os.kill(int(os.environ["PIDS"].split()[0]), signal.SIGSTOP)
got, end = [], time.time() + 8
while time.time() < end: got.append(run(call(0.2))); time.sleep(0.1)
print(sum(map(bool, got)), "of", len(got), "calls succeeded")
os._exit(0 if any(got) else 10)
PY
verdict $?
