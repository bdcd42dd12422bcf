#!/bin/bash
# Expected to fail.
# A lease whose key has braces but no hash tag, or over 1,010 bytes, gives no ticket. The clients then wait for it in no order. CONTROL=1 has a tag, and 1,010 bytes.
. "$(dirname "$0")/../lib.sh"
cluster 1
py <<'PY'
from program import *
wire, replies = node(1), []
for key in ("a{t}b", "k" * 1010) if CONTROL else ("a{}b", "k" * 1011):
    assert must(wire, "LEASE.ACQUIRE", key, "holder", 60000)[1] == b":1"
    replies.append(wire("LEASE.ACQUIRE", key, "waiter", 60000, "TICKET", ""))
print(*replies, sep="\n")
verdict(any(map(failed, replies)))
PY
verdict $?
