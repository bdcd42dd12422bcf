#!/bin/bash
# Expected to fail: a race.
# DBSIZE is timed beside a million keys in a hundred slots, and again once they have an expiry. It must not take three times as long. CONTROL=1 gives them none.
. "$(dirname "$0")/../lib.sh"
cluster 1
py <<'PY'
from program import *
wire, keys = node(1), 1_000_000
def count_after(*words: str) -> float:
    script = "for i = 1, 1000 do redis.call('SET', KEYS[1] .. i, 1, unpack(ARGV)) end"
    for n in range(keys // 1000):
        must(wire, "EVAL", script, 1, f"{{{n % 100}}}{n}:", *words)
    times = []
    for _ in range(5):
        began = time.monotonic()
        assert must(wire, "DBSIZE") == b":%d" % keys
        times.append(time.monotonic() - began)
    return min(times)
lasting, expiring = count_after(), count_after(*([] if CONTROL else ["EX", "3600"]))
print(f"DBSIZE took {lasting:.3f} s, and then {expiring:.3f} s")
verdict(expiring > 3 * lasting)
PY
verdict $?
