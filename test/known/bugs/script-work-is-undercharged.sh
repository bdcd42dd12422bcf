#!/bin/bash
# A race.
# A script may hold others up for about 5 ms. This one has a bound of 4,900 digits parsed in a loop, which its steps do not pay for.
# It must end within ten times that. CONTROL=1: the bound has one digit.
. "$(dirname "$0")/../lib.sh"
cluster 1
py <<'PY'; verdict $?
import os, sys, time
from wire import Wire
c, bound = Wire(int(os.environ["P"]) + 1), "9" * (1 if os.environ.get("CONTROL") else 4900)
source = "while true do redis.pcall('increx', KEYS[1], 'byfloat', '1', 'lbound', ARGV[1], 'ubound', '1') end"
def timed():
    began = time.monotonic(); c("EVAL", source, 1, "k", bound)
    return time.monotonic() - began
quickest = min(timed() for _ in range(5))
print("the quickest of five runs took %.0f ms" % (1000 * quickest)); sys.exit(10 if quickest > 0.05 else 0)
PY
