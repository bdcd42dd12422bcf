#!/bin/bash
# A race.
# A lease is held at every moment, since one script releases it and acquires it for the next holder. Each export from nodes of release 6 must have it.
# CONTROL=1 has nodes of this release.
. "$(dirname "$0")/../lib.sh"
previous 6; NEW=$BIN OLD=$W/release6
((${CONTROL:-0})) || BIN=$OLD; cluster 3; BIN=$NEW
py <<'PY'
import subprocess
from program import *
import threading
w = node(1)
for i in range(0, 6000, 500):
    w("MSET", *(x for j in range(i, i + 500) for x in ("{z}%d" % j, 0)))
def hand_over(w, token):
    while True:
        time.sleep(0.1)
        token = int(must(w, "EVAL", "redis.call('lease.release', KEYS[1], ARGV[1]) return redis.call('lease.acquire', KEYS[1], 'next', 600000)", 1, "{z}lease", token)[2][1:])
threading.Thread(target=hand_over, args=(w, int(must(w, "LEASE.ACQUIRE", "{z}lease", "first", 600000)[2][1:])), daemon=True).start()
lacking = sum('"{z}lease"' not in subprocess.run(regrid("export", "--prefix", "{z}"), capture_output=True, text=True, check=True).stdout for _ in range(30))
print(lacking, "of 30 exports lack the lease")
verdict(lacking)
PY
verdict $?
