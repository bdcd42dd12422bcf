#!/bin/bash
# Expected to fail.
# A WATCH is refused, and its connection goes back to a pool, as in redis-py. The next caller's transaction is aborted. CONTROL=1 sends UNWATCH first.
. "$(dirname "$0")/../lib.sh"
cluster 1
py <<'PY'
from program import *
wire = node(1)
must(wire, "CLIENT", "SETINFO", "LIB-NAME", "redis-py")
assert failed(wire("WATCH", "{a}fare", "{b}fare"))
*_, reply = batch(wire, ["UNWATCH" if CONTROL else "PING", "MULTI", "INCR rides", "EXEC"])
print(reply)
verdict(failed(reply))
PY
verdict $?
