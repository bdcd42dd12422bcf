#!/bin/bash
# Expected to fail.
# After a power cut, two of five nodes return on empty directories. Status must not say that they give no answer. CONTROL=1 empties none.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/machines.sh"
cluster 5
crash n1 n2 n3 n4 n5; boot n1 n2 n3 n4 n5
((${CONTROL:-0})) || rm -rf "$W/n4" "$W/n5"
for i in 1 2 3 4 5; do launch n$i $i; done
sleep 15
"$BIN" status --addr "$(list $P 1 2 3)" >"$W/status" 2>&1
! grep 'No answer from n4, n5' "$W/status"
