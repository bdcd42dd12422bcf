#!/bin/bash
# Expected to fail.
# One script joins a lease's line, and one gets the word IFLEASE from a variable. Both may use any key with the tag of their KEYS[1].
# The node guesses from a script's words whether it needs further keys. CONTROL=1 spells KEYS[1] so that it must assume so.
. "$(dirname "$0")/../lib.sh"
cluster 1
py <<'PY'
from program import *
wire, key = node(1), "KEYS[1] .. ''" if CONTROL else "KEYS[1]"
must(wire, "EXISTS", "dispatch:{d17}")
replies = [
    wire("EVAL", f"return redis.call('LEASE.ACQUIRE', {key}, 'north', 30000, 'TICKET', '')", 1, "dispatch:{d17}"),
    wire("EVAL", f"local tie = 'IFLEASE' return redis.call('REG.SET', {key}, 'airport', tie, ARGV[1], ARGV[2])", 1, "dispatch:{d17}:ride", "dispatch:{d17}", 1),
]
print(*replies, sep="\n")
verdict(any(map(failed, replies)))
PY
verdict $?
