#!/bin/bash
# A race.
# A user with rate=2000 sends pipelines of HGET and HDEL pairs through the Python package. No item may be deleted whose read failed. CONTROL=1 has no rate.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/package.sh"
"$BIN" creds --out "$W/creds" --hosts 127.0.0.1 >/dev/null 2>&1 || broken creds
echo "user a on >a-secret ~* +@all $([ "${CONTROL:-}" = 1 ] || echo rate=${RATE:-2000})"$'\nuser b on >b-secret ~* +@all' >"$W/creds/users.acl"
FLAGS="--creds $W/creds"; cluster 3 --creds "$W/creds"
py <<'PY'
from program import *
import redis, regrid_redis
client = regrid_redis.exactly_once(redis.Redis("127.0.0.1", int(os.environ["P"]) + 1, username="a", password="a-secret", ssl=True, ssl_ca_certs=os.environ["W"] + "/creds/ca.pem"))
free, lost, errors, N = login("b"), 0, collections.Counter(), int(os.environ.get("N", 100))
for key in range(3000 // N):
    must(free, "HSET", key, *(word for i in range(N) for word in (i, "v")))
    pipeline = client.pipeline(transaction=False)
    for i in range(N):
        pipeline.hget(key, i).hdel(key, i)
    replies = pipeline.execute(raise_on_error=False)
    lost += sum(read != b"v" and deleted == 1 for read, deleted in zip(replies[::2], replies[1::2]))
    errors.update(str(reply)[:60] for reply in replies if reply not in (b"v", 1))
print(lost, "of 3000 items were deleted unread;", dict(errors))
verdict(lost)
PY
verdict $?
