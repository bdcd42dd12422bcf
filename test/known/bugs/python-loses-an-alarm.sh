#!/bin/bash
# Expected to fail: a race.
# An alarm's handler raises TimeoutError at a random moment of the Python package's calls. Each such error must reach the caller.
# CONTROL=1 has the alarms land in a sleep.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/package.sh"
cluster 1
py <<'PY'
import random, signal, redis
from program import *
from regrid_redis import exactly_once
def ring(*_: object) -> None:
    global rang
    rang = True
    raise TimeoutError
signal.signal(signal.SIGALRM, ring)
client, alarms, lost = exactly_once(redis.Redis("127.0.0.1", int(os.environ["P"]) + 1)), 0, 0
client.incr("k")
end = time.monotonic() + 10
while time.monotonic() < end:
    rang, alarms = False, alarms + 1
    try:
        signal.setitimer(signal.ITIMER_REAL, random.uniform(0.0001, 0.004))
        while not rang:
            time.sleep(1) if CONTROL else client.pipeline(transaction=False).incr("k").get("k").execute()
        lost += 1
    except (TimeoutError, redis.RedisError):
        pass
print(f"{lost} of {alarms} alarms were lost")
verdict(lost)
PY
verdict $?
