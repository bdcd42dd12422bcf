#!/bin/bash
# Expected to fail.
# A prefix is filled to its limit, and its keys are given expiries. It must not grow by over 15%. CONTROL=1 rewrites the keys as they are.
. "$(dirname "$0")/../lib.sh"
FLAGS="--max-memory 128MiB"; cluster 3
echo "team: 8MiB" >"$W/prefixes"; "$BIN" configure --prefixes "$W/prefixes" --addr $ALL >/dev/null || broken configure; sleep 2
for ((count = 500; count < 1000000; count += 500)); do seq -f 'SET team:%.0f 1' $((count - 499)) $count | pipe 1 | grep -c OOM >/dev/null && break; done
used() { sleep 3; metrics 1 | awk '/^regrid_prefix_memory_bytes.*team/ { printf "%d\n", $2 }'; }
before=$(used); ((before)) || broken metrics
if ((${CONTROL:-0})); then seq -f 'SET team:%.0f 1' $count; else seq -f 'EXPIRE team:%.0f 86400' $count; fi | pipe 1 >/dev/null
after=$(used); echo "the full prefix has gone from $before bytes to $after"
((after * 100 <= before * 115))
