#!/bin/bash
# Expected to fail.
# A key changes 1,000 times, and a stock subscriber takes 50 ms over each message. Old states wait in its socket, so it is still reading those 3 s after
# the last change. CONTROL=1 reads at once.
. "$(dirname "$0")/../lib.sh"
cluster 1
py <<'PY'
from program import *
writer, subscriber = node(1), node(1)
must(subscriber, "SUBSCRIBE", "k")
for n in range(1, 1001):
    must(writer, "SET", "k", f"state-{n}")
    time.sleep(0.005)
end = time.monotonic() + 3
while "state-1000" not in str(message := subscriber.read()) and time.monotonic() < end:
    time.sleep(0 if CONTROL else 0.05)
print("the subscriber has got to", message)
verdict("state-1000" not in str(message))
PY
verdict $?
