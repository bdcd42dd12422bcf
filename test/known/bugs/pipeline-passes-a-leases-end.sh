#!/bin/bash
# Expected to fail.
# One pipeline has scripts that read a lease, its release, and a GET of a key that is bound to it. The release waits behind the scripts,
# and the GET, which names no lease, goes ahead and finds the key. CONTROL=1 leaves the scripts out.
. "$(dirname "$0")/../lib.sh"
cluster 3
py <<'PY'
from program import *
wire, passed = node(1), 0
for n in range(20):
    lease, key = "{t%d}:lease" % n, "{t%d}:bound" % n
    token = int(must(wire, "LEASE.ACQUIRE", lease, "north", 60000)[2][1:])
    assert must(wire, "REG.SET", key, "here", "BOUND", lease, token)[1] == b":1"
    script = f"""EVAL "for i = 1, 50000 do end return redis.call('GET', KEYS[1])" 1 {lease}"""
    *_, released, read = batch(wire, [script] * (0 if CONTROL else 30) + [f"LEASE.RELEASE {lease} {token}", f"GET {key}"])
    passed += released[1] == b":1" and read == b"$here"
print(f"in {passed} of 20 pipelines the bound key was read after its lease's release")
verdict(passed)
PY
verdict $?
