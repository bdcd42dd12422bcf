#!/bin/bash
# Expected to fail: a race.
# A Python program subscribes while a thread listens, and a message is published 15 ms later. It must come.
# The package leaves the command to the listener, which looks every 50 ms. CONTROL=1 uses the stock library.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/package.sh"
cluster 3; configure --channels rides:; sleep 1
py <<'PY'
import os, sys, time, redis, regrid_redis
publisher, client = (redis.Redis(port=int(os.environ["P"]) + 1) for _ in range(2))
sub, got = (client if os.environ.get("CONTROL") else regrid_redis.exactly_once(client)).pubsub(), set()
sub.subscribe(**{"rides:base": print}); sub.run_in_thread(sleep_time=1, daemon=True); time.sleep(0.3)
for i in range(40):
    sub.subscribe(**{f"rides:{i}": lambda message: got.add(message["data"])})
    time.sleep(0.015); publisher.publish(f"rides:{i}", i); time.sleep(0.06)
time.sleep(0.5); print(len(got), "of 40 answers came"); sys.exit(10 if len(got) < 30 else 0)
PY
verdict $?
