#!/bin/bash
# A race.
# 60 clients write a value of 1 MB each at once, under a prefix that is limited to 4 MiB. It may pass that by one value for each node. CONTROL=1 writes them in turn.
. "$(dirname "$0")/../lib.sh"
FLAGS="--max-memory 2GiB"; cluster 3
echo 'team: 4MiB' >"$W/prefixes"; "$BIN" configure --prefixes "$W/prefixes" --addr $ALL >/dev/null || broken configure
sleep 3
py <<'PY'
from program import *
writers, value = [node(1 + i % 3) for i in range(60)], os.urandom(1000000)
for n, wire in enumerate(writers):
    wire.send("SET", f"team:{n}", value)
    if CONTROL:
        time.sleep(0.3)
replies = [wire.read() for wire in writers]
print(tally(replies))
verdict(replies.count(b"+OK") > 4 + 3)
PY
verdict $?
