#!/bin/bash
# Expected to fail: a race.
# 2,000 clients make 500 values of 1 MB, with a short command each. A light client that reads and adds beside them must get no error, and never wait for 0.3 s. CONTROL=1: the values have 1 KB.
. "$(dirname "$0")/../lib.sh"
export GOMAXPROCS=2; cluster 3
py "${CONTROL:-0}" <<'PY'
import collections, os, sys, time
from wire import Wire
P, size = int(os.environ["P"]), 1000 if sys.argv[1] == "1" else 1000000
heavy = [Wire(P + 1 + i % 3) for i in range(2000)]
if os.fork() == 0:
    replies, end = collections.Counter(), time.monotonic() + 8
    while time.monotonic() < end:
        for i, c in enumerate(heavy):
            c.send("SETRANGE", f"big{i % 500}", size, "x")
        replies.update(c.read()[:14] for c in heavy)
    print("heavy:", dict(replies))
    os._exit(0)
c, errors, longest, count, end = Wire(P + 1), collections.Counter(), 0, 0, time.monotonic() + 8
while time.monotonic() < end:
    began, count = time.monotonic(), count + 1
    reply = c("INCR" if count % 2 else "STRLEN", f"light{count % 101}")
    longest = max(longest, time.monotonic() - began)
    errors.update([reply[:14]] if reply[:1] == b"-" else [])
os.wait()
print(f"light: {count} commands, errors {dict(errors)}, longest wait {longest:.2f} s")
sys.exit(10 if errors or longest > 0.3 else 0)
PY
verdict $?
