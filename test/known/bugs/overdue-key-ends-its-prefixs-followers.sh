#!/bin/bash
# Expected to fail.
# The power fails past one key's deadline, and two of three machines return. Nobody can follow that key's prefix until it is replaced.
# CONTROL=1 has the third machine return too.
source "$(dirname "$0")/../lib.sh"; source "$KNOWN/machines.sh"
cluster 3
must +OK 1 SET surge:sound 1
must +OK 1 SET surge:overdue 3.5 EX 20; sleep 0.5
crash n1 n2 n3; sleep 21; boot n1 n2 n3
for i in 1 2 ${CONTROL:+3}; do start n$i $i; done
sleep 2; "$BIN" resume --addr "$(list $P 1 2)" >/dev/null || broken resume
must 1 1 GET surge:sound
py <<'PY'
import os, sys
from wire import Wire
wire = Wire(int(os.environ["P"]) + 1)
wire("CLUSTER", "ID")  # Only regrid's own clients are told why they are closed.
assert isinstance(wire("PSUBSCRIBE", "surge:*"), list)
reply = wire.read()
print(reply)
if not isinstance(reply, list):
    sys.exit(10 if b"surge:overdue" in reply else 2)
sys.exit(0 if b"$surge:sound" in reply and b"$pong" in wire("PING") else 2)  # A pong follows the whole listing.
PY
verdict $?
