#!/bin/bash
# A race.
# Three nodes. All that n1 SENDS to its peers shares KBIT kbit/s (1000); n2 and n3 are sound. Clients of n3 write 20 values of 64 KiB a second. Clients of n2 and n3
# write small values to other keys. From 6 s on, none of those may fail. Needs root. CONTROL=1: the uplink is not narrowed. CONTROL=cut: n1 is cut off.
. "$(dirname "$0")/../lib.sh"; inside --net; tools python3 nft tc setpriv
export GOMAXPROCS=2; N=${N:-3}; K=${KBIT:-1000}; [ "${CONTROL:-}" = 1 ] && K=1000000
ip link set lo up mtu 1500 && ip link set lo gso_max_size 1500 gso_max_segs 1 || broken ip
for i in $(seq $N); do UNDER="setpriv --regid $((7000 + i)) --clear-groups" start n$i $i; done   # the group tells a node's packets apart
ALL=$(list $P $(seq $N)); found $ALL; healthy $ALL || broken status
nft -f - <<X || broken nft
table inet narrow {
	chain out {
		type filter hook output priority 0;
		meta skgid 7001 tcp dport $((P + 22))-$((P + 29)) ct mark set 1
		tcp dport $((P + 21)) ct mark set 1
		$([ "${CONTROL:-}" = cut ] && echo ct mark 1 drop)
		ct mark 1 meta skgid 7001 meta priority set 1:11
	}
}
X
{ tc qdisc add dev lo root handle 1: htb default 20 && tc class add dev lo parent 1: classid 1:20 htb rate 20gbit &&
	for c in 10 11; do tc class add dev lo parent 1: classid 1:$c htb rate ${K}kbit && tc qdisc add dev lo parent 1:$c bfifo limit $((K * 7 + 3000)); done; } 2>/dev/null || broken tc
python3 - $P ${SIZE:-65536} ${SECS:-20} <<'PY'
import collections, os, socket, sys, threading, time
P, size, secs = map(int, sys.argv[1:]); began, seen = time.time(), collections.defaultdict(list)
def run(node, w, size, pause):
    s = socket.create_connection(('127.0.0.1', P + node)); f, n = s.makefile('rb'), 0
    while time.time() < began + secs:
        n += 1; t = time.time(); s.sendall(b'*3\r\n$3\r\nSET\r\n$7\r\n%02d:%04d\r\n$%d\r\n%s\r\n' % (w, n % 200, size, os.urandom(size)))
        reply = f.readline()[:16].strip().decode()
        if t > began + 6: seen['large at n3' if w < 2 else 'small at n2 and n3'].append(reply)
        time.sleep(pause)
threads = [threading.Thread(target=run, args=(3, w, size, .1) if w < 2 else (2 + w % 2, w, 100, .02)) for w in range(12)]
[t.start() for t in threads]; [t.join() for t in threads]
for name in sorted(seen): print(name, dict(collections.Counter(seen[name])))
small = seen['small at n2 and n3']; sys.exit(10 if small.count('+OK') < len(small) else 0)
PY
verdict $?
