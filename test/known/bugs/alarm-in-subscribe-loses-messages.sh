#!/bin/bash
# Expected to fail: a race.
# A Python subscriber's node stalls, and a signal's handler raises in subscribe(), unsubscribe() or a health check.
# It must then get its other channel's messages, or an error. CONTROL=1 leaves the alarm out.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/package.sh"
cluster 3; configure --channels rides:; sleep 1
py <<'PY'
import os, signal, sys, time, redis, regrid_redis
P, first = int(os.environ["P"]), int(os.environ["PIDS"].split()[0])
class Alarm(Exception): pass
def ring(*_): raise Alarm
signal.signal(signal.SIGALRM, ring)
publisher, wrong = regrid_redis.exactly_once(redis.Redis(port=P + 2)), 0
for how in "subscribe", "unsubscribe", "health-check":
    name = f"rides:{how}"
    options = {"health_check_interval": 1} if how == "health-check" else {}
    sub = regrid_redis.exactly_once(redis.Redis(port=P + 1, **options)).pubsub(ignore_subscribe_messages=True)
    sub.subscribe(name, "rides:old")
    for _ in range(5): sub.get_message(timeout=0.05)
    for n in range(10): publisher.publish(name, n)  # while the subscriber is busy with something else
    time.sleep(1.2)
    heard, errors = [], []
    def read(seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            try:
                if message := sub.get_message(timeout=0.1): heard.append(int(message["data"]))
            except redis.RedisError as error: errors.append(error)
    os.kill(first, signal.SIGSTOP)
    try:
        if not os.environ.get("CONTROL"): signal.setitimer(signal.ITIMER_REAL, 0.3)
        if how == "subscribe": sub.subscribe("rides:new")
        if how == "unsubscribe": sub.unsubscribe("rides:old")
        read(0.6)
    except Alarm: pass
    os.kill(first, signal.SIGCONT)
    read(2)
    for n in range(10, 15): publisher.publish(name, n)
    read(2)
    print(f"alarm in {how}: heard {heard}, errors {errors}")
    wrong += heard != list(range(15)) and not errors
    sub.close()
sys.exit(10 if wrong else 0)
PY
verdict $?
