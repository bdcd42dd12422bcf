#!/bin/bash
# Expected to fail: a race.
# redis-py's Script is called between WATCH and MULTI, gets NOSCRIPT, loads itself and succeeds. The transaction must commit, stock or with the package.
# CONTROL=1 loads the script first.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/package.sh"
cluster 3
py <<'PY'
import os, sys, redis, regrid_redis
url, wrong = f"redis://127.0.0.1:{int(os.environ['P']) + 1}", 0
for kind in "stock", "package":
    r = redis.from_url(url)
    r = regrid_redis.exactly_once(r) if kind == "package" else r
    r.set("fare", 10)
    source = f"return redis.call('GET', KEYS[1]) -- {kind}"
    price = r.register_script(source)
    if os.environ.get("CONTROL"): r.script_load(source)
    def update(pipe):
        fare = int(price(keys=["fare"], client=pipe))
        pipe.multi(); pipe.set("fare", fare + 1)
    try: print("redis-py", kind, r.transaction(update, "fare"))
    except redis.RedisError as error: print("redis-py", kind, repr(error)); wrong += 1
sys.exit(10 if wrong else 0)
PY
verdict $?
