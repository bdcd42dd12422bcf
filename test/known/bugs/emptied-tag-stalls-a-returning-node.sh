#!/bin/bash
# A race.
# While n3 is away, the two million keys of one hash tag expire and are collected. n3 returns, and n2 dies. n3 drops them all in one step, and is silent
# meanwhile, so n1 serves no slot. No key may go unserved for over 1.2 s. CONTROL=1 overwrites the keys, so that n3 has as many to catch up on.
. "$(dirname "$0")/../lib.sh"
export GOMAXPROCS=2; KEYS=2000000; FLAGS="--max-memory 2GiB"
records() { metrics $1 | awk '$1 == "regrid_records" { printf "%d\n", $2 }'; }
fill() { seq -f "SET {t}%.0f $*" $KEYS | pipe 1 >/dev/null; }
for i in 1 2 3; do start n$i $i; done
ALL=$(list $P 1 2 3); found $ALL --replicas 3 --retry-window 2s; healthy $ALL || broken "$(tail -1 "$W/status")"
if ((${CONTROL:-0})); then fill v; else fill v PX 16000; fi
sleep 0.5; held=$(records 3); ((held > KEYS * 3 / 4)) || broken "n3 holds only $held records"
stop n3 KILL
if ((${CONTROL:-0})); then fill w; else
	for ((n = 0, end = SECONDS + 60; $(records 1) > 22000; n++)); do # Growth pays for the collection of garbage, so this only shortens the wait.
		((SECONDS < end)) || broken "n1 still holds $(records 1) records"
		seq -f "SET {t}pad%.0f $(printf %0$((n % 2 * 999 + 1))d 0)" 1000 | pipe 1 >/dev/null
	done
	seq -f 'DEL {t}pad%.0f' 1000 | pipe 1 >/dev/null
fi
start n3 3; sleep 0.2; stop n2 KILL
py <<'PY'
from program import *
wire, replies, gap = node(1), [], 0
began = served = time.monotonic()
while time.monotonic() < began + 8:
    replies.append(wire("INCR", "another"))
    gap = max(gap, time.monotonic() - served)
    served = served if failed(replies[-1]) else time.monotonic()
    time.sleep(0.01)
print(f"a key of another slot went unserved for {gap:.2f} s: {tally(replies)}")
verdict(gap > 1.2)
PY
verdict $?
