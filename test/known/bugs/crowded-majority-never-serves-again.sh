#!/bin/bash
# A race.
# n3 is away while a hash that takes over half its memory is rewritten. Then the power fails, and n1 returns on an empty disk.
# The slot must serve again, and others must take writes. Needs root. CONTROL=1 has room for the hash twice.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/machines.sh"
FLAGS="--max-memory $([ "${CONTROL:-}" = 1 ] && echo 1GiB || echo 256MiB)"; cluster 3
write() {
	py <<'PY' || broken "the hash was not written"
from program import *
ask = node(2)
for n in range(0, 55000, 100):
    must(ask, "HSET", "{a}", *[w for i in range(n, n + 100) for w in (f"f{i}", os.urandom(1000))])
PY
}
must +OK 1 SET '{a}small' saved; write; healthy $ALL || broken "$(tail -1 "$W/status")"
stop n3; write
crash n1; rm -rf "$W/n1"; crash n2; boot n1 n2 n3
start n2 2; start n1 1; start n3 3
sleep 3; timeout 40 "$BIN" resume --addr $ALL 2>&1 | tail -1
healthy $ALL
small=$(await 3 2 GET '{a}small') large=$(await 3 2 HLEN '{a}') other=$(await 3 2 SET other 1)
printf '%.90s\n' "GET {a}small: $small" "HLEN {a}: $large" "SET other: $other"
[ "$small $large $other" = "saved :55000 +OK" ]
