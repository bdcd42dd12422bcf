#!/bin/bash
# Expected to fail.
# A user with rate=50 writes 40 values of 1 MB at once. They must cost it more than 40 small ones, so that it cannot fill the links that others share.
# CONTROL=1 writes the same bytes as 1,000 values.
. "$(dirname "$0")/../lib.sh"
secure_cluster 1 <<<"user a on >a-secret rate=50 ~a:* +@all"
py <<'PY'
from program import *
a, count = login("a"), 1000 if CONTROL else 40
replies = [a("SET", "a:1", b"x" * (40_000_000 // count)) for _ in range(count)]
print(tally(replies))
verdict(not any(failed(reply) and b"rate" in reply.lower() for reply in replies))
PY
verdict $?
