#!/bin/bash
# A race.
# Five nodes. n1, n2 and n3 are sound and in touch. n4 reaches only n3 and n5, and a moment earlier n5 has come to reach only n4.
# From WAIT (3) s after the cuts on, writes to any slot must succeed at n1, n2 and n3. Needs root. CONTROL=1: n5 still reaches n3.
. "$(dirname "$0")/../lib.sh"
inside --net; tools python3 nft setpriv
export GOMAXPROCS=2
ip link set lo up || broken ip
JOIN=$(list $((P + 20)) 1 2 3 4 5)
for i in 1 2 3 4 5; do UNDER="setpriv --regid $((7000 + i)) --clear-groups" start n$i $i; done   # the group tells a node's packets apart
ALL=$(list $P 1 2 3 4 5); found $ALL; healthy $ALL || broken status
nft 'add table inet cuts; add chain inet cuts out { type filter hook output priority 0; }' || broken nft
sever() { # i j...
	local i=$1 j; shift
	for j; do
		echo "add rule inet cuts out meta skgid $((7000 + i)) tcp dport $((P + 20 + j)) drop"
		echo "add rule inet cuts out meta skgid $((7000 + j)) tcp dport $((P + 20 + i)) drop"
	done | nft -f - || broken nft
}
sever 5 1 2; [ "${CONTROL:-0}" = 1 ] || sever 5 3
sleep "${GAP:-0.3}"; sever 4 1 2
py "${WAIT:-3}" <<'PY'
import collections, os, sys, time
from wire import Wire
began, nodes = time.monotonic(), [Wire(int(os.environ["P"]) + i) for i in (1, 2, 3)]
seen, last = collections.Counter(), 0.0
while (sent := time.monotonic() - began) < 20:
    for c in nodes:
        for k in range(100):
            c.send("SET", f"k{k}", "v")
    for i, c in enumerate(nodes, 1):
        for _ in range(100):
            if (reply := c.read()[:16].decode()) != "+OK":
                last = sent
                seen[f"n{i} {reply}"] += 1
    time.sleep(0.05)
print(f"the last write that failed was sent at {last:.1f} s of 20:", dict(seen))
sys.exit(10 if last >= float(sys.argv[1]) else 0)
PY
verdict $?
