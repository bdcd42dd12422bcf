#!/bin/bash
# Expected to fail.
# A prefix of 32 MiB holds one value of 100 KB. One pipeline through the agent has 500 scripts that only GET it.
# Their receipts keep the replies, and another client's new key must not get OOM for that. CONTROL=1 sends the pipeline to a node.
. "$(dirname "$0")/../lib.sh"
cluster 1; agent; limit promo: 32MiB; sleep 2
py <<'PY'
from program import *
wire, client = node(1), node(1) if CONTROL else agent()
must(client, "SET", "promo:all", "x" * 100_000)
print(tally(batch(client, ["EVAL \"return redis.call('GET', KEYS[1])\" 1 promo:all"] * 500)))
time.sleep(2)
print("another client's SET gets", reply := wire("SET", "promo:new", 1))
verdict(reply.startswith(b"-OOM"))
PY
verdict $?
