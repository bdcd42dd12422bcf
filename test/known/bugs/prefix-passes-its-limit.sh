#!/bin/bash
# Expected to fail.
# A prefix has a limit of 1 MiB, and gets values of 900 KB. The second must be refused. CONTROL=1 has values of 1 KB.
. "$(dirname "$0")/../lib.sh"
cluster 1; limit promo: 1MiB; sleep 2
py <<'PY'
from program import *
wire, size, stored = node(1), 1000 if CONTROL else 900_000, 0
while not (reply := wire("SET", f"promo:{stored}", b"x" * size)).startswith(b"-OOM") and stored < 1 << 21:
    stored += 0 if failed(reply) else size
print(stored, "bytes are stored")
verdict(stored > 1.25 * (1 << 20))
PY
verdict $?
