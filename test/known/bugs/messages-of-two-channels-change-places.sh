#!/bin/bash
# Expected to fail: a race.
# One transaction publishes on channel a, on b, and on a again. A subscriber of both must get the messages in that order, in each of 50 rounds.
# CONTROL=1 publishes all on one channel.
. "$(dirname "$0")/../lib.sh"
cluster 3; configure --channels ch:; sleep 1
py <<'PY'
from program import *
subscriber, publisher, wrong = node(1, 20), node(2), 0
for name in "ab":
    must(subscriber, "SUBSCRIBE", "ch:{t}" + name)
for _ in range(50):
    replies = batch(publisher, ["MULTI", *(f"PUBLISH ch:{{t}}{name} {n}" for n, name in enumerate("aaa" if CONTROL else "aba")), "EXEC"])
    if isinstance(replies[-1], list):
        wrong += [subscriber.read()[-1] for _ in range(3)] != [b"$0", b"$1", b"$2"]
print(wrong, "of 50 rounds came in another order")
verdict(wrong)
PY
verdict $?
