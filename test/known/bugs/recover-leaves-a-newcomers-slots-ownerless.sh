#!/bin/bash
# A race.
# Four nodes, three replicas. While n4 is being removed, the others lose their disks. A new node n5 is started, and the manual's steps are followed.
# The first `recover` must leave every slot with an owner. CONTROL=1: no n5.
. "$(dirname "$0")/../lib.sh"
export GOMAXPROCS=2; FLAGS="--max-memory 256MiB"; JOIN=$(list $((P + 20)) 1 2 3 4)
cluster 4; N4=$(list $P 4)
stop n3 KILL; timeout 1 "$BIN" node remove n4 --addr $N4 >/dev/null 2>&1
"$BIN" status --addr $N4 2>/dev/null | grep -qE '^n4 +leaving' || broken "n4 is not leaving"
for n in n1 n2 n3; do [ -z "${PID[$n]:-}" ] || stop $n KILL; rm -rf "${W:?}/$n"; done
[ -n "${CONTROL:-}" ] || start n5 5
for n in n1 n2 n3; do timeout 2 "$BIN" node remove $n --lost --addr $N4 >/dev/null 2>&1; done
timeout 40 "$BIN" recover --accept-data-loss --addr $N4 >"$W/recover" 2>&1 && { echo "every slot serves"; exit 0; }
grep -q 'start empty' "$W/recover" || broken "$(tail -1 "$W/recover")"
grep -E 'start empty|^Problem|To do|error' "$W/recover" | cut -c1-200
sleep 10; "$BIN" status --addr $N4 2>/dev/null | grep '^Slots'
timeout 40 "$BIN" resume --addr $N4 >/dev/null 2>&1; echo "resume exits with $?"; exit 1
