#!/bin/bash
# A race.
# n3 is catching up when n1 and n2 are lost. Their empty replacements run release 6, and n1 is first in --addr. After `recover --torn drop`,
# no transfer may be half done. CONTROL=1 names n3 first.
. "$(dirname "$0")/../lib.sh"
previous 6; NEW=$BIN OLD=$W/release6
BIN=$OLD; cluster 3; BIN=$NEW; stop n3; start n3 3; healthy $ALL || broken status
py <<'PY' || broken first
from program import *
c = node(1)
for i in range(1500): assert c("MSET", f"{{t}}:a{i}", 100, f"{{t}}:b{i}", 100) == b"+OK" == c("SET", f"o{i}", 1)
PY
healthy $ALL || broken status; sleep 2; stop n3
py <<'PY' || broken second
from program import *
c = node(1)
assert any(c("SET", "{t}:up", 1) == b"+OK" or time.sleep(0.1) for _ in range(100))
for i in range(1500):
    c("MULTI"), c("DECRBY", f"{{t}}:a{i}", 10), c("INCRBY", f"{{t}}:b{i}", 10)
    assert c("EXEC") == [b"*", b":90", b":110"] and c("SET", f"{{t}}:large{i}", os.urandom(100_000)) == b"+OK"
    c("INCR", f"o{i}")
PY
sleep 2; start n3 3
for ((n = 0; n < 15000; n++)); do (($(awk '/^write_bytes/ { print $2 }' /proc/${PID[n3]}/io) > 70000000)) && break; sleep 0.002; done
kill -9 ${PID[n1]} ${PID[n2]}; stop n1 KILL; stop n2 KILL; sleep 3
for n in n1 n2; do timeout 20 "$BIN" node remove $n --lost --force --addr "$(list $P 3)" >/dev/null 2>&1; done
rm -rf "${W:?}"/n[12] "${M:?}"/n[12]; BIN=$OLD; start n1 1; start n2 2; BIN=$NEW; sleep 4
((${CONTROL:-0})) && ALL=$(list $P 3 1 2)
"$BIN" recover --accept-data-loss --torn drop --addr $ALL || { grep -q '^-' <<<"$(ask 3 GET '{t}:a0')" && exit 0; }
py <<'PY'
from program import *
from collections import Counter
c = node(3)
assert any(not failed(c("GET", "{t}:a0")) or time.sleep(0.1) for _ in range(100))
sums = Counter(sum(int(v[1:]) for v in c("MGET", f"{{t}}:a{i}", f"{{t}}:b{i}")[1:] if v != b"$-1") for i in range(1500))
print("pairs of accounts by their sum:", dict(sums))
verdict(not set(sums) <= {0, 200})
PY
verdict $?
