#!/bin/bash
# Expected to fail.
# n1 missed the finish of an upgrade, and returns on release 6 after a power cut. It is first in --addr, and `resume` must still let the others serve.
# CONTROL=1 names it last.
. "$(dirname "$0")/../lib.sh"
previous 6; NEW=$BIN OLD=$W/release6
BIN=$OLD; cluster 5; BIN=$NEW; REST=$(list $P 2 3 4 5)
[ "$(ask 2 SET key saved)" = +OK ] || broken SET
for i in 2 3 4 5; do stop n$i; start n$i $i; healthy $ALL || broken status; done
stop n1; "$BIN" upgrade finish --addr $REST || broken "upgrade finish"
kill -9 "${PID[@]}"; for i in 2 3 4 5; do stop n$i KILL; done; rm -rf "${M:?}"/*
for i in 2 3 4 5; do start n$i $i; done
BIN=$OLD; start n1 1; BIN=$NEW; sleep 3
((${CONTROL:-0})) && ALL=$(list $P 2 3 4 5 1)
for try in 1 2; do
	timeout 30 "$BIN" resume --addr $ALL 2>&1 | grep -E '^[0-9]+ |^Slots|^Problem|error' | cut -c1-200
	answer=$(ask 2 GET key); echo "GET key: $answer"
	[ "$answer" = saved ] && exit 0
done
exit 1
