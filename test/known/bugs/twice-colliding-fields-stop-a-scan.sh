#!/usr/bin/env bash
# Expected to fail.
# Two fields of 600 KB are chosen to collide in both hashes of a scan's cursor. HSCAN gives one there that does not fit in go-redis's 64 bits. CONTROL=1 has them collide in one.
source "$(dirname "$0")/../lib.sh"
tools python3; cluster 1
py "${CONTROL:-0}" <<'END'
import hashlib, itertools, os, sys
from wire import Wire
ask = Wire(int(os.environ["P"]) + 1)
seen: dict[int, bytes] = {}
for n in itertools.count():
    field = bytes.fromhex("b8fe6c3923a44bbe") + b"%08d" % n + b"-" * 16
    fine = 0 if sys.argv[1] == "1" else int.from_bytes(hashlib.sha256(field).digest()[:3], "big") >> 3
    if seen.setdefault(fine, field) != field:
        break
for name in seen[fine], field:
    assert ask("HSET", "h", name, "x" * 600000) == b":1"
cursors, listed = [0], []
while cursors[-1] or not listed:
    _, cursor, page = ask("HSCAN", "h", cursors[-1])
    cursors.append(int(cursor[1:]))
    listed += [bulk[1:] for bulk in page[1::2]]
print(cursors)
assert sorted(listed) == [seen[fine], field]
sys.exit(10 if max(cursors) >= 2**64 else 0)
END
verdict $?
