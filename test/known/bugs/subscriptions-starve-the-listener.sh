#!/bin/bash
# Expected to fail: a race.
# Four Python threads subscribe and unsubscribe while another listens. No message may be over 2 s late. CONTROL=1 leaves those threads out.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/package.sh"
cluster 3; configure --channels rides:; sleep 1
py <<'PY'
import os, sys, threading, time, redis, regrid_redis
port, pause = int(os.environ["P"]) + 1, 0.001
publisher, sub, delays = redis.Redis(port=port), regrid_redis.exactly_once(redis.Redis(port=port)).pubsub(), []
sub.subscribe(**{"rides:all": lambda message: delays.append(time.time() - float(message["data"]))})
sub.run_in_thread(sleep_time=0.1, daemon=True); time.sleep(0.3); end, sent = time.time() + 6, 0
def churn(k):
    while time.time() < end and not os.environ.get("CONTROL"):
        sub.subscribe(**{f"rides:{k}": print}); time.sleep(pause); sub.unsubscribe(f"rides:{k}"); time.sleep(pause)
for k in range(4): threading.Thread(target=churn, args=(k,)).start()
while time.time() < end: publisher.publish("rides:all", time.time()); sent += 1; time.sleep(0.01)
print(f"{len(delays)} of {sent} messages came within the 6 s"); os._exit(10 if len(delays) < sent / 2 or max(delays) > 2 else 0)
PY
verdict $?
