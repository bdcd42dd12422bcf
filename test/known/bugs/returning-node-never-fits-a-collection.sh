#!/bin/bash
# Expected to fail.
# One hash takes two thirds of the limit for data, and its values are replaced while n3 is away. n3 has no room for the new state beside the old,
# so it never catches up, and every write that adds data gets OOM. CONTROL=1 replaces the values before n3 stops.
. "$(dirname "$0")/../lib.sh"
FLAGS="--max-memory 256MiB"; cluster 3
write() {
	py <<'PY' || broken "the hash was not written"
from program import *
wire = node(1)
for n in range(0, 55000, 100):
    must(wire, "HSET", "sessions", *[w for i in range(n, n + 100) for w in (f"f{i}", os.urandom(1000))])
PY
}
write; ((${CONTROL:-0})) && write
healthy $ALL || broken "$(tail -1 "$W/status")"
stop n3; ((${CONTROL:-0})) || write
start n3 3; healthy $ALL || WRONG=1
grep -E '^n[0-9]' "$W/status"
reply=$(await 2 1 SET another 1); echo "SET another 1: $reply"
[ "$reply" = +OK ] && exit $WRONG
