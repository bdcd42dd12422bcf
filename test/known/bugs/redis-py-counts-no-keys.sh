#!/bin/bash
# Expected to fail.
# A stock RedisCluster counts 100 keys, and again once its first node has died. It should get 100, or an error.
# CONTROL=1 has it ask all primaries.
. "$(dirname "$0")/../lib.sh"
cluster 3
redis_py <<'PY'
import os, signal, sys, time, redis

port = int(os.environ["P"])
client = redis.RedisCluster("127.0.0.1", port + 2)
for i in range(100):
    client.set(f"key:{i}", 1)
assert client.dbsize() == 100
os.kill(int(os.environ["PIDS"].split()[client.get_default_node().port - port - 1]), signal.SIGKILL)
survivor = redis.Redis("127.0.0.1", port + (3 if client.get_default_node().port == port + 2 else 2))
while not any("fail" in node["flags"] for node in survivor.cluster("NODES").values()):
    time.sleep(0.1)
time.sleep(1)
count = client.dbsize(target_nodes=client.PRIMARIES) if os.environ.get("CONTROL") else client.dbsize()
print(count, "keys of 100")
sys.exit(0 if count == 100 else 10)
PY
verdict $?
