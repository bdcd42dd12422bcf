#!/bin/bash
# Expected to fail.
# A promo has a rider of release 7's recipe, and is extended. After its first end, today's script admits that rider again.
# CONTROL=1 takes the changelog's step.
source "$(dirname "$0")/../lib.sh"
cluster 1
RECIPES=$KNOWN/../../docs/recipes.md py <<'PY'
import os, sys, time
from wire import Wire
script = open(os.environ["RECIPES"]).read().split("## A promo")[1].split("```lua")[1].split("```")[0]
wire = Wire(int(os.environ["P"]) + 1)
wire("SET", "{promo}", "5", "EX", "3600")
assert wire("COPY", "{promo}", "{promo}:ann") == b":1"
if os.environ.get("CONTROL"):
    wire("PERSIST", "{promo}:ann")
wire("EXPIRE", "{promo}", "7200")
wire("PEXPIRE", "{promo}:ann", "1", "XX")  # as if the first hour had passed
time.sleep(0.5)
print(verdict := wire("EVAL", script, "2", "{promo}", "{promo}:ann"))
sys.exit({b"$already admitted": 0, b"$admitted": 10}[verdict])
PY
verdict $?
