#!/bin/bash
# Expected to fail.
# A user may only read the first key of its transaction. Its node restarts while it is idle, and the Python package's next such transaction must succeed.
# CONTROL=1 lets it write that key too.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/package.sh"
C=$W/creds; "$BIN" creds --out "$C" >/dev/null || broken creds
echo "user promo on >a-password-for-this-test ~promo:* $([ -n "${CONTROL:-}" ] || echo %R)~surge:* +@all" >>"$C/users.acl"
FLAGS="--creds $C"; cluster 3 --creds "$C"
py "$C/ca.pem" <<'PY' &
import os, sys, time
import redis
from regrid_redis import exactly_once, unknown_id

w = os.environ["W"]
client = exactly_once(redis.Redis("127.0.0.1", int(os.environ["P"]) + 1, username="promo", password="a-password-for-this-test",
                                  ssl=True, ssl_ca_certs=sys.argv[1], ssl_check_hostname=False))
def attempt(work):
    try:
        return work()
    except redis.ResponseError as error:
        return error

run = lambda: attempt(client.pipeline().get("surge:{py}").incr("promo:{py}").execute)
print("redis-py before:", run())
open(w + "/py.idle", "w").close()
while not os.path.exists(w + "/back"):
    time.sleep(0.05)
began, got = time.monotonic(), run()
print(f"redis-py after, in {time.monotonic() - began:.2f} s:", got)
if isinstance(got, Exception):
    if own := unknown_id(got):
        print("its resolve:", attempt(lambda: client.execute_command("REG.RESOLVE", "surge:{py}", own)))
    sys.exit(10)
PY
PID[py]=$!
until [ -e "$W/py.idle" ]; do running py || broken "the program ended"; sleep 0.05; done
stop n1; start n1 1; healthy $ALL --creds "$C" || broken status
touch "$W/back"
wait "${PID[py]}"; status=$?; unset 'PID[py]'; verdict $status
