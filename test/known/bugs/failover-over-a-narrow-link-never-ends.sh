#!/bin/bash
# A race.
# Three nodes, an empty cluster. The link between n1 and n2 carries KBIT kbit/s (1000) each way, with a 60 ms buffer. Four clients write one-byte values, which takes a tenth of that. n3 is killed.
# Its slots take about 1 MB, or 8 s, to take over. After WAIT s (45), n1 and n2 must serve. Needs root.
# CONTROL=1: n3 is killed before the link is narrowed, so the same two serve the same load over the same link. IDLE=1: no load until then.
. "$(dirname "$0")/../lib.sh"
inside --net; tools python3 nft tc setpriv
export GOMAXPROCS=2; K=${KBIT:-1000}
unshaped() { echo "this kernel cannot narrow a link: $1"; exit 3; }
ip link set lo up mtu 1500 && ip link set lo gso_max_size 1500 gso_max_segs 1 || unshaped ip
nft -f - <<X || unshaped nft
table inet narrow {
	chain out {
		type filter hook output priority 0;
		meta skgid 7001 tcp dport $((P + 22)) ct mark set 1
		meta skgid 7002 tcp dport $((P + 21)) ct mark set 1
		ct mark 1 meta skgid 7001 meta priority set 1:11
		ct mark 1 meta skgid 7002 meta priority set 1:10
	}
}
X
for i in 1 2 3; do UNDER="setpriv --regid $((7000 + i)) --clear-groups" start n$i $i; done   # the group tells a node's packets apart
ALL=$(list $P 1 2 3); found $ALL; healthy $ALL || broken status
load() { python3 - $1 <<'PY'
import collections, os, random, socket, sys, threading, time
P, end, seen = int(os.environ['P']), time.time() + int(sys.argv[1]), collections.Counter()
def run(node):
    s = socket.create_connection(('127.0.0.1', P + node)); f = s.makefile('rb')
    while time.time() < end: s.sendall(b'SET k%d x\r\n' % random.randrange(400)); seen[f.readline()[:16].strip().decode()] += 1; time.sleep(.02)
threads = [threading.Thread(target=run, args=(1 + w % 2,)) for w in range(4)]
[t.start() for t in threads]; [t.join() for t in threads]
print(dict(seen)); sys.exit(10 if seen['+OK'] < .99 * sum(seen.values()) else 0)
PY
}
state() { for i in 1 2; do metrics $i | awk -v n=n$i '$1 ~ /^regrid_(slots_owned|takeovers_total|peer_sent_bytes_total)$/ { n = n " " $1 "=" $2 } END { print n }'; done; }
[ "${CONTROL:-}" = 1 ] && { stop n3 KILL; sleep 5; }
{ tc qdisc add dev lo root handle 1: htb default 20 && tc class add dev lo parent 1: classid 1:20 htb rate 20gbit &&
	for c in 10 11; do tc class add dev lo parent 1: classid 1:$c htb rate ${K}kbit && tc qdisc add dev lo parent 1:$c bfifo limit $((K * 7 + 3000)); done; } 2>/dev/null || unshaped tc
echo -n 'before: '; load 3 || broken 'errors before the fault'; state
[ "${CONTROL:-}" = 1 ] || stop n3 KILL
if [ "${IDLE:-}" ]; then sleep ${WAIT:-45}; else echo -n 'meanwhile: '; load ${WAIT:-45}; fi
echo -n 'after: '; load 5; code=$?; state
tc qdisc del dev lo root; sleep 3; echo -n '3 s after the link is free: '; load 2
verdict $code
