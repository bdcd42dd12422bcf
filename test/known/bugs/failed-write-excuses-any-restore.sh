#!/bin/bash
# Expected to fail.
# n3 is down. n1's data file is backed up, and later n1 and n2 acknowledge a write. A write of n1 then fails, and it exits. The backup is written over
# its file with plain cp, and n2 loses its file. No disk has the write, so the slot must refuse. CONTROL=1: n1 is killed and loses its marker instead.
. "$(dirname "$0")/../lib.sh"; tools strace
export GOMAXPROCS=2
put() { [ "$(await 30 1 SET k "$1")" = +OK ] || broken SET; }
cluster 3; put older; stop n3 KILL; sleep 2; put old; sleep 3
cp "$W/n1/data" "$W/backup"; sleep 6; put acknowledged; sleep 6
if [ -n "${CONTROL:-}" ]; then stop n1 KILL; rm -rf "${M:?}/n1"; else
	timeout 15 strace -f -qq -o /dev/null -p "${PID[n1]}" -P "$W/n1/data" -e trace=pwrite64,pwritev,pwritev2 -e inject=pwrite64,pwritev,pwritev2:error=EIO & tracer=$!
	sleep 1; ask 1 SET other 1 >/dev/null; wait $tracer; running n1 && broken "n1 runs"; stop n1
fi
stop n2 KILL; sleep 3; cp "$W/backup" "$W/n1/data"; rm "$W/n2/data"
for i in 1 3 2; do start n$i $i; done
got=$(await 12 3 GET k); echo "with no command, GET k: ${got:0:50}"; [ "$got" != old ]
