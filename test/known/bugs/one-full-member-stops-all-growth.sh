#!/bin/bash
# Expected to fail: a race.
# Of three members, one has 128 MiB and two have 2 GiB. Those two are a majority with room, so 200 MB of writes must be taken. CONTROL=1 gives all 2 GiB.
. "$(dirname "$0")/../lib.sh"
FLAGS="--max-memory 2GiB"; start n1 1; start n2 2; [ -n "${CONTROL:-}" ] || FLAGS="--max-memory 128MiB"; start n3 3
ALL=$(list $P 1 2 3); found $ALL; healthy $ALL || broken "$(tail -1 "$W/status")"
py <<'PY'
from program import *
wire = node(1)
for n in range(2000):
    if b"OOM" in (reply := wire("SET", f"key{n}", b"x" * 100_000)):
        print(f"after {n // 10} MB:", reply)
        verdict(True)
PY
verdict $?
