#!/bin/bash
# A race.
# A node has rewritten 25 MB of values when its cgroup's limit falls from 1 GiB to 160 MiB. It must come within its new budget in 30 s.
# The cgroup is made of plain files, so nothing enforces it. Needs root. CONTROL=1 leaves the limit.
. "$(dirname "$0")/../lib.sh"
mkdir "$W/cgroup"; echo $((1 << 30)) >"$W/cgroup/memory.max"; echo max >"$W/cgroup/memory.high"
echo 0::/ >"$W/self-cgroup"; echo "30 1 0:26 / $W/cgroup rw - cgroup2 cgroup2 rw" >"$W/self-mountinfo"
echo 'for f in cgroup mountinfo; do mount --bind "$W/self-$f" /proc/$$/$f || exit; done; exec "$@"' >"$W/enter"
UNDER="unshare --mount sh $W/enter"; export GOMAXPROCS=4; cluster 1
for _ in {1..10}; do seq -f "SET k%.0f $(printf %01000d $RANDOM)" 25000; done | pipe 1 >/dev/null
((${CONTROL:-0})) || echo $((160 << 20)) >"$W/cgroup/memory.max"
resident() { awk '$1 == "VmRSS:" { print int($2 / 1024) }' /proc/${PID[n1]}/status; }
sleep 12
for ((end = SECONDS + 18; SECONDS < end && $(resident) > $(mebibytes 1 memory_budget_bytes); )); do sleep 1; done
echo "$(resident) MiB are resident, of a budget of $(mebibytes 1 memory_budget_bytes)"
(($(resident) <= $(mebibytes 1 memory_budget_bytes)))
