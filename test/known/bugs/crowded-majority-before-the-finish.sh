#!/bin/bash
# A race.
# An upgrade is not finished. n3 is away while a hash that takes over half its memory is rewritten. Then n1 dies, and n2 restarts.
# With n3 back, the hash must be served. CONTROL=1 finishes the upgrade first.
. "$(dirname "$0")/../lib.sh"
FLAGS="--max-memory 256MiB"; previous 6; BIN=$W/release6 cluster 3
for i in 1 2 3; do stop n$i; start n$i $i; healthy $ALL || broken "$(tail -1 "$W/status")"; done
((${CONTROL:-0} == 0)) || "$BIN" upgrade finish --addr $ALL >"$W/finish" 2>&1 || broken "$(tail -1 "$W/finish")"
write() {
	py <<'PY' || broken "the hash was not written"
from program import *
ask = node(2)
for n in range(0, 55000, 100):
    must(ask, "HSET", "{a}", *[w for i in range(n, n + 100) for w in (f"f{i}", os.urandom(1000))])
PY
}
[ "$(await 5 1 SET '{a}small' saved)" = +OK ] || broken SET; write; healthy $ALL || broken "$(tail -1 "$W/status")"
stop n3; write
stop n1 KILL; stop n2 KILL; start n2 2; start n3 3
small=$(await 15 2 GET '{a}small') large=$(await 10 2 HLEN '{a}') other=$(await 3 2 SET other 1)
printf '%.90s\n' "GET {a}small: $small" "HLEN {a}: $large" "SET other: $other"
[ "$small $large $other" = "saved :55000 +OK" ]
