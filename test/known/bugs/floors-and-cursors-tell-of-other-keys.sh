#!/bin/bash
# Expected to fail.
# Another team writes and deletes keys of a user's slot. Neither the user's scan cursor nor its new key's version may show that.
# CONTROL=1 leaves the other team's keys out.
. "$(dirname "$0")/../lib.sh"
secure_cluster 1 <<<$'user a on >a-secret ~a:* +@all\nuser b on >b-secret ~b:* +@all'
py <<'PY'
from program import *
a, b = login("a"), login("b")
for i in range(20):
    must(a, "SET", f"a:{{t}}{i}", 1)
cursor = lambda: must(a, "SCAN", 0, "MATCH", "a:{t}*", "COUNT", 1)[1]
alone = cursor()
if not CONTROL:
    batch(b, ["INCR b:{t}orders"] * 1234 + ["DEL b:{t}orders"])
    for start in range(0, 5000, 1000):
        batch(b, [f"SET b:{{t}}{start + i} 1" for i in range(1000)])
print("the cursor alone:", alone, "and beside the other team:", beside := cursor())
for i in range(20):
    time.sleep(0.5)
    if (first := int(must(a, "REG.SET", f"a:{{t}}new{i}", 1)[2][1:])) > 1000:
        break
print("a new key's version:", first)
verdict(first > 1000 or beside != alone)
PY
verdict $?
