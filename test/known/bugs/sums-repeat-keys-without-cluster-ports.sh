#!/bin/bash
# Expected to fail.
# With the cluster ports off, a client adds up DBSIZE at the nodes of CLUSTER SLOTS, as go-redis does. It must get the number of keys, or an error.
# CONTROL=1 leaves the ports on.
. "$(dirname "$0")/../lib.sh"
cluster 3
[ "${CONTROL:-}" = 1 ] || "$BIN" configure --addr "$ALL" --cluster-ports off || broken configure
sleep 3
py <<'PY'
import os, sys
from wire import Wire
first = Wire(int(os.environ["P"]) + 1)
assert first("SET", "k", "v") == b"+OK"
counts = []
for port in dict.fromkeys(int(run[3][2][1:]) for run in first("CLUSTER", "SLOTS")[1:]):
    node = Wire(port)
    node("CLIENT", "SETINFO", "LIB-NAME", "go-redis")
    counts.append(node("DBSIZE"))
print("with one key, the nodes count", counts)
sys.exit(10 if all(c.startswith(b":") for c in counts) and sum(int(c[1:]) for c in counts) != 1 else 0)
PY
verdict $?
