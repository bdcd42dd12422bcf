#!/bin/bash
# Expected to fail: a race.
# One client sends the agent a pipeline of 400 scripts that GET a value of 500 KB. The agent must stay under 200 MiB.
# It holds a batch of writes' replies whole. CONTROL=1 sends plain GETs.
. "$(dirname "$0")/../lib.sh"
cluster 1; agent
py <<'PY' || broken "the pipeline"
from program import *
client = agent()
must(client, "SET", "catalog", "x" * 500_000)
must(client, "INCR", "visits")
print(tally(batch(client, ["GET catalog" if CONTROL else "EVAL \"return redis.call('GET', KEYS[1])\" 1 catalog"] * 400)))
PY
took=$(awk '$1 == "VmHWM:" { print int($2 / 1024) }' /proc/${PID[agent]}/status); echo "the agent took $took MiB"
((took < 200))
