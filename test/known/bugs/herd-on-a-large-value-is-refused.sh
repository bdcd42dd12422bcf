#!/bin/bash
# A race.
# 3,000 clients read one value of 64 KB at the same moment, ten times, from three nodes that share a core with two busy loops. None may be refused. CONTROL=1 has 30 clients.
. "$(dirname "$0")/../lib.sh"
UNDER=$ONE_CORE; ulimit -n 8192; cluster 3; crowd 2
py <<'PY'
from program import *
must(node(1), "SET", "k", os.urandom(65536))
herd, errors = [node(1 + i % 3) for i in range(30 if CONTROL else 3000)], []
for _ in range(10):
    for wire in herd:
        wire.send("REG.GET", "k")
    errors += filter(failed, (wire.read() for wire in herd))
    time.sleep(0.5)
print(f"errors in {10 * len(herd)} reads: {tally(errors)}")
verdict(errors)
PY
verdict $?
