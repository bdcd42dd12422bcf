#!/bin/bash
# Expected to fail: a race.
# A stock pipeline has a script, a transaction or a ZUNIONSTORE that is refused, and then a like one that deletes its key. The key must stay.
# A node takes it that a like write shows the data itself. CONTROL=1 uses a plain DEL for each write.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/package.sh"
cluster 3
py <<'PY'
import os, sys, redis
c, control, lost = redis.Redis(port=int(os.environ["P"]) + 1), os.environ.get("CONTROL") == "1", 0
S = "if ARGV[1] == 'read' then return redis.call('lrange', KEYS[1], 0, -1) end return redis.call('del', KEYS[1])"
K = "{log}:1"
for name, read, write in (
    ("store", [("ZUNIONSTORE", "archive", 1, K)], [("ZUNIONSTORE", K, 1, "{log}:none")]),
    ("script", [("EVAL", S, 1, K, "read")], [("EVAL", S, 1, K, "clear")]),
    ("transaction", [("MULTI",), ("LRANGE", K, 0, -1), ("DEL", "{log}:x"), ("EXEC",)], [("MULTI",), ("LRANGE", "{log}:y", 0, -1), ("DEL", K), ("EXEC",)]),
):
    c.delete(K)
    for _ in range(12): c.rpush(K, *[b"x" * 1000] * 100)
    p = c.pipeline(transaction=False)
    for words in read + ([("DEL", K)] if control else write): p.execute_command(*words)
    told, left = p.execute(raise_on_error=False)[len(read) - 1], c.llen(K)
    print("%s: the first got %.50r; %d of 1200 are left" % (name, told, left)); lost += isinstance(told, Exception) and left < 1200
sys.exit(10 if lost else 0)
PY
verdict $?
