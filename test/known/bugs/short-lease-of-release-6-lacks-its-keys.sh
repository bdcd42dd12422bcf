#!/bin/bash
# A race.
# A script acquires short leases, and binds a key to each. No export from nodes of release 6 may have a lease without its key.
# CONTROL=1 has nodes of this release.
. "$(dirname "$0")/../lib.sh"
previous 6; NEW=$BIN OLD=$W/release6
((${CONTROL:-0})) || BIN=$OLD; cluster 1; BIN=$NEW
py <<'PY'
import json, subprocess, threading
from program import *
w = node(1)
for i in range(0, 20000, 500):
    must(w, "MSET", *(x for j in range(i, i + 500) for x in ("{z}%d" % j, 0)))
def acquire():
    script = "local r = redis.call('lease.acquire', KEYS[1], 'me', 20) if r[1] == 1 then redis.call('reg.set', KEYS[2], 'v', 'bound', KEYS[1], r[2]) end return 0"
    while True:
        for i in range(30):
            must(w, "EVAL", script, 2, "{z}lease%d" % i, "{z}lease%d:key" % i); time.sleep(0.001)
threading.Thread(target=acquire, daemon=True).start()
def lacks_a_key():
    text = subprocess.run(regrid("export", "--prefix", "{z}"), capture_output=True, text=True, check=True).stdout
    keys = {line["key"]: line for line in map(json.loads, text.splitlines()[1:-1])}
    return any(line["lease_token"] != keys.get(key + ":key", {}).get("bound_token") for key, line in keys.items() if "lease_token" in line)
verdict(any(lacks_a_key() for _ in range(20)))
PY
verdict $?
