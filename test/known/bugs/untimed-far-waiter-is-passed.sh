#!/bin/bash
# Expected to fail.
# Each request of the first waiter takes 0.8 s, and the lease is renewed just before its second arrives. It must keep its turn. CONTROL=1 leaves out the renewal.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/package.sh"
cluster 3
py <<'PY'
import os, sys, time
import redis

send = redis.Redis("127.0.0.1", int(os.environ["P"]) + 1).execute_command
token = send("LEASE.ACQUIRE", "d", "holder", 60000)[1]
far = send("LEASE.ACQUIRE", "d", "far", 60000, "TICKET", "")
time.sleep(0.8)
if not os.environ.get("CONTROL"):
    send("LEASE.RENEW", "d", token, 60000)
send("LEASE.ACQUIRE", "d", "far", 60000, "TICKET", far[3])
near = send("LEASE.ACQUIRE", "d", "near", 60000, "TICKET", "")
send("LEASE.RELEASE", "d", token)
arrives = time.monotonic() + 0.8
while not near[0] and time.monotonic() < arrives:
    time.sleep(near[4] / 1000)
    near = send("LEASE.ACQUIRE", "d", "near", 60000, "TICKET", near[3])
far = send("LEASE.ACQUIRE", "d", "far", 60000, "TICKET", far[3])
print("the lease went to", far[2])
sys.exit(0 if far[0] else 10)
PY
verdict $?
