#!/bin/bash
# Expected to fail: a race.
# On an idle cluster, a script computes a score for each of 9,000 drivers, and adds it to a sorted set. It is within every limit, so one of five tries must end.
# Each slice of a long script makes all its earlier writes again. CONTROL=1 computes all scores first.
. "$(dirname "$0")/../lib.sh"
cluster 3
py <<'PY'
from program import *
compute, add = "local s = 0 for j = 1, 180 do s = s + j end", "redis.call('ZADD', KEYS[1], i * 7919 % 10007, 'driver' .. i)"
loop = "for i = 1, 9000 do {} end ".format
script = (loop(compute) + loop(add) if CONTROL else loop(compute + " " + add)) + "return 1"
wire = node(1)
replies = [wire("EVAL", script, 1, "ranking") for _ in range(5)]
print(tally(replies))
verdict(all(b"TRYAGAIN" in reply for reply in replies))
PY
verdict $?
