#!/bin/bash
# A race.
# n3 returns to a large hash that it cannot hold twice, and the owner is killed meanwhile. A small key of that slot must still serve. CONTROL=1 has room for both.
. "$(dirname "$0")/../lib.sh"
FLAGS="--max-memory $([ "${CONTROL:-}" = 1 ] && echo 1GiB || echo 256MiB)"; cluster 3
tag=$(py <<<'from program import *; print(tag_of(1))')
write() {
	py "$tag" <<'PY' || broken "the hash was not written"
from program import *
ask = node(1)
for n in range(0, 55000, 100):
    must(ask, "HSET", sys.argv[1], *[w for i in range(n, n + 100) for w in (f"f{i}", os.urandom(1000))])
PY
}
ask 1 SET "${tag}small" saved >/dev/null; write; healthy $ALL || broken "$(tail -1 "$W/status")"
stop n3; write; start n3 3
py "${PID[n1]}" <<'PY' || broken "no catch-up was seen"
from program import *
import re
ask, top, end = node(3), 0, time.time() + 8
while time.time() < end:
    found = re.search(rb"used_memory:(\d+)", ask("INFO", "memory"))
    used = int(found[1]) >> 20 if found else 0
    first = first if top else used
    top = max(top, used)
    if used < top - 25 or CONTROL and used > first + 25:
        break
    time.sleep(0.003)
print(f"n3 went from {first} MiB over {top} to {used}; n1 is killed")
os.kill(int(sys.argv[1]), 9)
PY
stop n1 KILL
got=$(await 20 2 GET "${tag}small"); echo "GET: $got"
"$BIN" status --addr $ALL 2>&1 | grep -E '^(Slots|n[0-9]|Problem|  To do)'
[ "$got" = saved ] || WRONG=1
start n1 1; echo "with n1 back: $(await 20 2 GET "${tag}small")"
verdict 0
