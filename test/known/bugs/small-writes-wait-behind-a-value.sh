#!/bin/bash
# A race.
# Three nodes. n1 misses twelve values of 1 MiB, and returns behind a link of 8 Mbit/s with a queue of 50 ms. 3 s later n3 dies.
# A majority is up, so small writes to other keys must succeed, also in the 13 s that the values take. Needs root.
# CONTROL=1: the same bytes in values of 16 KiB.
. "$(dirname "$0")/../lib.sh"
inside --net; tools nft tc setpriv
N=${N:-3}; MBIT=${MBIT:-8}; MIB=${MIB:-12}; export GOMAXPROCS=2
ip link set lo up mtu 1500 && ip link set lo gso_max_size 1500 gso_max_segs 1 || broken ip
node() { UNDER="setpriv --regid $((7000 + $1)) --clear-groups" start n$1 $1; }   # the group tells a node's packets apart
for i in $(seq $N); do node $i; done
ALL=$(list $P $(seq $N)); found $ALL; healthy $ALL || broken status
stop n1
py $MIB <<'PY' || broken "the writes"
import os, sys
from wire import Wire
c, size = Wire(int(os.environ["P"]) + 2), 1 << (14 if os.environ.get("CONTROL") == "1" else 20)
assert {c("SET", "big%d" % i, os.urandom(size)) for i in range((int(sys.argv[1]) << 20) // size)} == {b"+OK"}
PY
nft -f - <<E || broken nft
table inet narrow {
	chain out {
		type filter hook output priority 0;
		meta skgid 7001 tcp dport $((P + 22))-$((P + 29)) ct mark set 1
		tcp dport $((P + 21)) ct mark set 1
		ct mark 1 meta skgid != 7001 meta priority set 1:10
	}
}
E
{ tc qdisc add dev lo root handle 1: htb default 20 && tc class add dev lo parent 1: classid 1:10 htb rate ${MBIT}mbit &&
	tc class add dev lo parent 1: classid 1:20 htb rate 20gbit && tc qdisc add dev lo parent 1:10 bfifo limit $((MBIT * 6250)); } 2>/dev/null || broken tc
node 1; sleep 3; stop n3 KILL
py <<'PY'; judge $?
import collections, os, sys, time
from wire import Wire
c, n = Wire(int(os.environ["P"]) + 2), 0
end, seen = time.time() + 10, collections.Counter()
while time.time() < end: n += 1; seen[c("SET", "small%d" % n, "v")[:16].decode()] += 1; time.sleep(0.05)
print("small writes:", dict(seen))
sys.exit(10 if seen["+OK"] < sum(seen.values()) else 0)
PY
exit $WRONG
