#!/bin/bash
# Expected to fail: a race.
# Of seven nodes, the one that leads repairs and one other cannot reach each other. All slots serve. Then a third dies, with --repair-after 2s.
# Its copies must be rebuilt. That node's survey takes no detour, and it keeps its task while it answers at all. CONTROL=1 leaves the link alone.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/network.sh"
FLAGS="--max-memory 1GiB --repair-after 2s"; cluster 7
a=$(py <<<'from program import *; print(owner("{06S}"))') || broken "no owner of slot 0"
b=$((a % 7 + 1)); dead=$((b % 7 + 1)); via=127.0.0.1:$((P + dead % 7 + 1))
[ -n "${CONTROL:-}" ] || { drop $a $b; drop $b $a; }
sleep 3; healthy $via || broken "not healthy before the death: $(grep -m1 ^Problem "$W/status")"
stop n$dead KILL; sleep 3
for ((end = SECONDS + 25; SECONDS < end; )); do
	now=$("$BIN" status --addr $via 2>/dev/null | grep '^Slots:')
	[[ $now = *"16384 of 16384 serving, 0 degraded"* ]] && echo "rebuilt" && exit 0
	sleep 1
done
echo "28 s after n$dead died, with no link between n$a and n$b: $now"; exit 1
