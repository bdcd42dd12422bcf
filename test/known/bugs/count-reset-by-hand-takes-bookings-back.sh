#!/bin/bash
# Expected to fail.
# A quota of 10 has a booking of 6. Its count is set to 0 by hand, 10 are taken, and the booking is given back.
# CONTROL=1 deletes the bookings with the count.
source "$(dirname "$0")/../lib.sh"
cluster 1
RECIPES=$KNOWN/../../docs/recipes.md py <<'PY'
import os, sys, time
from wire import Wire
script = open(os.environ["RECIPES"]).read().split("## A quota")[1].split("```lua")[1].split("```")[0]
wire, end = Wire(int(os.environ["P"]) + 1), str(int(time.time() + 3600) * 1000)
def quota(*args: str) -> object:
    return wire("EVAL", script, "3", "{q}", "{q}:bookings", "{q}:moves", end, *args)
assert quota("6", "UBOUND", "10", "ride") == [b"*", b":6", b":6"]
wire(*(["DEL", "{q}", "{q}:bookings"] if os.environ.get("CONTROL") else ["SET", "{q}", "0", "KEEPTTL"]))
assert quota("10", "UBOUND", "10") == [b"*", b":10", b":10"]
print(usage := quota("-6", "LBOUND", "0", "ride"))
sys.exit(0 if usage == [b"*", b":10", b":0"] else 10)
PY
verdict $?
