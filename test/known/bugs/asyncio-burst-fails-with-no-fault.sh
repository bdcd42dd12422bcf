#!/bin/bash
# Expected to fail: a race.
# One asyncio.gather makes 6,000 INCRs through the Python package, with redis-py's default pool. All must succeed within 25 s.
# Each waiting call dials by itself, and takes the loop's lag for a node's silence. So it is after an outage too. CONTROL=1 makes them 200 at a time.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/package.sh"
ulimit -n 16000 || exit 3; cluster 3
py <<'PY'
import asyncio
import redis.asyncio
from program import *
from regrid_redis.asyncio import exactly_once

async def main():
    client = exactly_once(redis.asyncio.Redis(host="127.0.0.1", port=int(os.environ["P"]) + 1, socket_timeout=5))
    await client.incr("first")
    outcomes, at_once = collections.Counter(), 200 if CONTROL else 6000
    for start in range(0, 6000, at_once):
        calls = [asyncio.create_task(client.incr(f"rides:{i}")) for i in range(start, start + at_once)]
        await asyncio.wait(calls, timeout=25, return_when=asyncio.FIRST_EXCEPTION)
        outcomes.update("unanswered" if not c.done() else str(c.exception() or "ok")[:30] for c in calls)
    print(dict(outcomes))
    os._exit(10 if outcomes["ok"] < 6000 else 0)

asyncio.run(main())
PY
verdict $?
