#!/bin/bash
# Expected to fail: a race.
# A user with rate=500 has a Python subscriber of 3,000 channels, and its node dies. The subscriber must hear the next message,
# but the rate refuses the second command of each restore, and the package starts over. CONTROL=1 sets no rate.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/package.sh"
"$BIN" creds --out "$W/creds" --hosts 127.0.0.1 >/dev/null || broken creds
rate=rate=500; [ -z "${CONTROL:-}" ] || rate=
printf '%s\n' "user app on >app-password $rate ~* &* +@all" 'user fares on >fares-password ~* &* +@all' >"$W/creds/users.acl"
FLAGS="--creds $W/creds"; cluster 3 --creds "$W/creds"
"$BIN" configure --channels ch: --addr "$ALL" --creds "$W/creds" >/dev/null || broken configure
py <<'PY'
import contextlib, os, signal, time, redis
from regrid_redis import exactly_once
def connect(user, node):
    return exactly_once(redis.Redis("127.0.0.1", int(os.environ["P"]) + node, username=user, password=user + "-password", ssl=True, ssl_ca_certs=os.environ["W"] + "/creds/ca.pem"))
writer, subscriber = connect("fares", 2), connect("app", 1).pubsub()
for n in range(0, 3000, 100):
    subscriber.subscribe(*[f"ch:{j}" for j in range(n, n + 100)]); time.sleep(0.22)
def hears(value):
    writer.publish("ch:2999", value); end = time.monotonic() + 10
    while time.monotonic() < end:
        with contextlib.suppress(redis.RedisError):
            if (subscriber.get_message(timeout=0.5) or {}).get("data") == value: return True
    return False
if not hears(b"before"): os._exit(2)
os.kill(int(os.environ["PIDS"].split()[0]), signal.SIGKILL)
print("the message after the failover", "came" if (heard := hears(b"after")) else "did not come", flush=True); os._exit(0 if heard else 10)
PY
verdict $?
