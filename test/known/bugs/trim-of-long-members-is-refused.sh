#!/bin/bash
# Expected to fail.
# A sorted set has 9,000 members of 2 KB. A trim of 4,600 must run. CONTROL=1 trims 4,400.
. "$(dirname "$0")/../lib.sh"
cluster 3
py <<'PY'
import os, sys
from wire import Wire
ask = Wire(int(os.environ["P"]) + 1)
for first in range(0, 9000, 100):
    assert ask("ZADD", "jobs", *[w for i in range(first, first + 100) for w in (i, os.urandom(2000))]) == b":100"
count = 4400 if os.environ.get("CONTROL") else 4600
print(reply := ask("ZREMRANGEBYRANK", "jobs", 0, count - 1))
sys.exit(0 if reply == b":%d" % count else 10 if b"rewrite" in reply else 3)
PY
verdict $?
