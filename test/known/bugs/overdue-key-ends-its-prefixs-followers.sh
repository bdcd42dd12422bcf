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
wire.send("PSUBSCRIBE", "surge:*")
wire.send("PING")  # whose answer follows the whole listing
heard = []
while isinstance(reply := wire.read(), list) and b"$pong" not in reply:
    heard += reply
print(heard, reply)
if isinstance(reply, list):
    sys.exit(0 if b"$surge:sound" in heard else 2)
sys.exit(10 if b"surge:overdue" in reply else 2)
PY
verdict $?
