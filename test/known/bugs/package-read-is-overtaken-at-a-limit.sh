#!/bin/bash
# Expected to fail.
# A prefix is at its limit, and a pipeline reads and removes items in turn. The Python package must give the replies that redis-py alone does.
# CONTROL=1 sets no limit.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/package.sh"
cluster 3
echo "promo: $([ -n "${CONTROL:-}" ] && echo none || echo 64KiB)" >"$W/prefixes"
for i in {1..100}; do echo "SETRANGE promo:$i 4000 x"; done | pipe 1 >/dev/null
for k in stock wrapped; do ask 1 RPUSH promo:$k a b c d e; ask 1 HSET promo:h$k a 1 b 2 c 3 d 4 e 5; done >/dev/null
"$BIN" configure --prefixes "$W/prefixes" --addr $ALL >/dev/null || broken configure; sleep 3
py <<'PY'
import os, sys
import redis
from regrid_redis import exactly_once

def drain(client, name):
    pipeline = client.pipeline(transaction=False)
    for field in "abc":
        pipeline.hget("promo:h" + name, field).hdel("promo:h" + name, field)
    for _ in range(3):
        pipeline.lindex("promo:" + name, 0).ltrim("promo:" + name, 1, -1)
    return [str(reply)[:50] for reply in pipeline.execute(raise_on_error=False)]

port = int(os.environ["P"]) + 1
stock, wrapped = drain(redis.Redis("127.0.0.1", port), "stock"), drain(exactly_once(redis.Redis("127.0.0.1", port)), "wrapped")
print("unwrapped:", stock, "\nwith the package:", wrapped)
sys.exit(10 if stock != wrapped else 0)
PY
verdict $?
