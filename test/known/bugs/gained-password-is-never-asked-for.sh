#!/bin/bash
# Expected to fail.
# redis-py reaches three nodes through a local tunnel, as with stunnel. Its credential provider gives nothing until the password's file is there.
# The cluster is restarted with --creds, the tunnel takes up TLS, and the file appears. The client should log in. CONTROL=1 leaves the package out.
. "$(dirname "$0")/../lib.sh"
cluster 3
cat >"$W/tunnel.py" <<'PY'
import asyncio, os, ssl
P, CA = int(os.environ["P"]), os.environ["W"] + "/creds/ca.pem"
async def copy(r, w):
    try:
        while data := await r.read(65536): w.write(data)
    finally: w.close()
async def serve(r, w):
    try: r2, w2 = await asyncio.open_connection("127.0.0.1", P + 1, ssl=ssl.create_default_context(cafile=CA) if os.path.exists(CA) else None)
    except OSError: return w.close()
    await asyncio.gather(copy(r, w2), copy(r2, w), return_exceptions=True)
async def main(): await (await asyncio.start_server(serve, "127.0.0.1", P + 9)).serve_forever()
asyncio.run(main())
PY
cat >"$W/app.py" <<'PY'
import os, sys, time, redis
from regrid_redis import exactly_once
E = os.environ; FILE = E["W"] + "/creds/writer.password"
class Provider(redis.CredentialProvider):
    def get_credentials(self): return (open(FILE).read().strip(),) if os.path.exists(FILE) else ()
r = redis.Redis("127.0.0.1", int(E["P"]) + 9, credential_provider=Provider())
if not E.get("CONTROL"): r = exactly_once(r, timeout=2, discover=False)
r.incr("k"); print("up", flush=True)
while not os.path.exists(E["W"] + "/go"): time.sleep(0.1)
for _ in range(8):
    try: print(r.incr("k")); sys.exit(0)
    except redis.RedisError as error: print(type(error).__name__, error)
sys.exit(10)
PY
python3 "$W/tunnel.py" 2>/dev/null & PID[tunnel]=$!; listening 9 || broken tunnel
redis_py <"$W/app.py" >"$W/app.out" 2>"$W/app.err" & app=$!
until grep -qx up "$W/app.out"; do kill -0 $app || broken "the program"; sleep 0.1; done
for i in 1 2 3; do stop n$i; done
"$BIN" creds --out "$W/creds" --hosts 127.0.0.1 >/dev/null 2>&1 || broken creds
FLAGS="--creds $W/creds"; for i in 1 2 3; do start n$i $i; done; healthy $ALL --creds "$W/creds" || broken status
touch "$W/go"; wait $app; code=$?; tail -n 2 "$W/app.out"; verdict $code
