#!/bin/bash
# A race.
# Needs root. Three nodes with KEYS small keys. n1 is down; the downlink of n3 is then narrowed to MBIT (2), and n2 and n3 serve a light load with no error.
# n1 returns from a reboot. The slots must go on serving. CONTROL=1: n1 returns from a kill, with no reboot. CONTROL=2: the link is not narrowed.
[ -n "${OWN_NET:-}" ] || OWN_NET=1 exec unshare -n "$0"
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"; tools nft tc setpriv
N=${N:-3}; MBIT=${MBIT:-2}; KEYS=${KEYS:-2000}
ip link set lo up mtu 1500 && ip link set lo gso_max_size 1500 gso_max_segs 1 || broken ip
node() { UNDER="setpriv --regid $((7000 + $1)) --clear-groups $W/machine" start n$1 $1; }   # the group tells a node's packets apart
nft -f - <<F || broken nft
table inet narrow {
	chain out {
		type filter hook output priority 0;
		meta skgid $((7000 + N)) tcp dport $((P + 21))-$((P + 29)) ct mark set 1
		tcp dport $((P + 20 + N)) ct mark set 1
		ct mark 1 meta skgid != $((7000 + N)) meta priority set 1:10
	}
}
F
for i in $(seq $N); do node $i; done; ALL=$(list $P $(seq $N)); found $ALL --replicas $N; healthy $ALL || broken status
seq -f "SET session:0123456789abcdef0123456789:%.0f v" $KEYS | pipe 2 >/dev/null; healthy $ALL || broken status
load() { python3 - $1 <<'PY'
import collections, os, random, socket, sys, threading, time
P, end, seen = int(os.environ['P']), time.time() + int(sys.argv[1]), collections.Counter()
def run():
    s = socket.create_connection(('127.0.0.1', P + 2)); f = s.makefile('rb')
    while time.time() < end: s.sendall(b'SET k%d x\r\n' % random.randrange(10**5)); seen[f.readline()[:16].strip().decode()] += 1; time.sleep(.05)
threads = [threading.Thread(target=run) for w in range(4)]
[t.start() for t in threads]; [t.join() for t in threads]
print(dict(seen), end=' '); sys.exit(10 if seen['+OK'] < .9 * sum(seen.values()) else 0)
PY
local c=$?; for i in $(seq $N); do metrics $i | awk -v n=n$i '$1 ~ /^regrid_(slots_owned|takeovers_total|peer_sent_bytes_total)$/ { n = n " " $2 } END { printf "%s; ", n }'; done; echo; return $c; }
crash n1; sleep 5
[ "${CONTROL:-}" = 2 ] || { tc qdisc add dev lo root handle 1: htb default 20 && tc class add dev lo parent 1: classid 1:10 htb rate ${MBIT}mbit &&
	tc class add dev lo parent 1: classid 1:20 htb rate 20gbit && tc qdisc add dev lo parent 1:10 bfifo limit $((MBIT * 6250)); } 2>/dev/null || broken tc
echo -n 'without n1: '; load 5 || broken 'errors before the return'
[ "${CONTROL:-}" = 1 ] || boot n1; node 1
for ((r = 1; r <= ${ROUNDS:-4}; r++)); do echo -n "to $((10 * r)) s: "; load 10; code=$?; done
verdict $code
