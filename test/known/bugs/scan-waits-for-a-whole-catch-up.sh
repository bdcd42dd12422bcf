#!/bin/bash
# Expected to fail.
# 30 MB under one hash tag are written while n3 is away. It returns behind links of 8 Mbit/s, and the owner dies. A write of two small keys goes on.
# A scan for one of them must too, within 8 s. CONTROL=1 lets n3 catch up first.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/network.sh"
cluster 3
tag=$(py <<<'from program import *; print(tag_of(2))') || broken tag
stop n3
py "$tag" <<'PY' || broken "the keys were not written"
from program import *
wire = node(1)
for n in range(3000):
    must(wire, "SET", f"{sys.argv[1]}{n}", os.urandom(10000))
PY
if ((${CONTROL:-0})); then start n3 3; healthy $ALL; narrow 8 1 2 3; else narrow 8 1 2 3; start n3 3; sleep 3; fi
stop n2 KILL
written=$(await 15 1 MSET "${tag}a" 2 "${tag}b" 2); [ "$written" = +OK ] || broken "MSET: $written"
listed=$(await 8 1 SCAN 0 MATCH "${tag}a*"); echo "SCAN: $listed"
[[ -n $listed && $listed != -* ]]
