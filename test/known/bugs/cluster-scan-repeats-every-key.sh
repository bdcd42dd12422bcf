#!/bin/bash
# Expected to fail.
# redis-py's stock cluster client scans 300 keys. It must get each once, and gets it from every node. CONTROL=1 uses its plain client.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/package.sh"
cluster 3
py <<'PY'
import redis
from program import *
wire = node(1)
for n in range(300):
    must(wire, "SET", f"key{n}", 1)
listed = list((redis.Redis if CONTROL else redis.RedisCluster)("127.0.0.1", int(os.environ["P"]) + 1).scan_iter(count=1000))
print("300 keys, and", len(listed), "are listed")
verdict(len(listed) > 300)
PY
verdict $?
