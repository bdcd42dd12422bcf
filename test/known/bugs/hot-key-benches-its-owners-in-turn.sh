#!/bin/bash
# Expected to fail: a race.
# 70 nodes have links of 1,500 packets a second, and all forward to one key, at 3,000 adds a second. One owner can carry that.
# It must not be benched for its full link and give all its slots away, and the next owner after it. CONTROL=1 has wide links.
. "$(dirname "$0")/../lib.sh"
inside --net; tools ip tc nsenter; ulimit -n 16000 || exit 3
NODES=70; ALL=$(seq -s, -f "10.9.0.%g:$P" $NODES); JOIN=$(seq -s, -f "10.9.0.%g:$((P + 1))" 3)
ip link set lo up; ip addr add 10.9.255.1/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward
for i in $(seq $NODES); do
	unshare --net sleep 600 & PID[net$i]=$!
	while [ "$(readlink /proc/$!/ns/net)" = "$(readlink /proc/$$/ns/net)" ]; do sleep 0.01; done
	ip link add v$i up type veth peer name eth0 netns $! && ip route add 10.9.0.$i dev v$i || exit 3
	printf '%s\n' 'link set lo up' "addr add 10.9.0.$i/32 dev eth0" 'link set eth0 up' 'route add default via 10.9.255.1 dev eth0 onlink' |
		nsenter -n -t $! ip -batch - || broken ip
	mkdir -m 700 "$M/n$i"
	GOMAXPROCS=1 nsenter -n -t $! "$BIN" serve --insecure --dir "$M/data$i" --marker-dir "$M/n$i" --name n$i --host h$i --zone z$((i % 3)) --max-memory 1GiB \
		--listen 10.9.0.$i:$P --peer-listen 10.9.0.$i:$((P + 1)) --http 10.9.0.$i:$((P + 2)) --join $JOIN >"$W/n$i.log" 2>&1 & PID[n$i]=$!
done
sleep 2; found $ALL; healthy $ALL || broken "$(tail -1 "$W/status")"; sleep 2
narrow="root tbf rate 24000kbit mpu 2000 burst 100k limit 150000"   # Every small packet costs the same.
[ -n "${CONTROL:-}" ] || for i in $(seq $NODES); do tc qdisc add dev v$i $narrow && nsenter -n -t ${PID[net$i]} tc qdisc add dev eth0 $narrow || exit 3; done
takeovers() {
	for i in $(seq $NODES); do (exec 3<>/dev/tcp/10.9.0.$i/$((P + 2)) && printf 'GET /metrics HTTP/1.0\r\nHost: 10.9.0.%d\r\n\r\n' $i >&3 && timeout 5 cat <&3); done |
		awk '/^regrid_takeovers_total/ { sum += $2 } END { print sum + 0 }'
}
before=$(takeovers); ((before)) || broken "no metrics"
"$BIN" bench hot --addr $ALL --seed 1 --conns $NODES --pipeline 2048 --workers 1 --gather 2ms --warmup 0s --route fixed --rate 3000 --duration 20s >"$W/bench" 2>&1
moved=$(($(takeovers) - before))
echo "$moved slots changed owner, and a node has $((16384 / NODES))"
((moved < 16384 / NODES))
