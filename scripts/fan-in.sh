#!/bin/bash
# Has many nodes forward to one hot key over narrow links, through a power cut. It fails in some runs; see the README's known issues.
#
#   sudo scripts/fan-in.sh path/to/regrid [path/to/regrid-for-bench]
#
# Each node gets a network namespace whose link carries PPS packets a second each way. One register
# takes RATE adds a second. All nodes are killed and lose their markers. The others return first, and
# the register's five members LATE seconds after them. The test passes if the register then serves
# within WITHIN seconds, and holds the load to the end. It needs root, ip, tc, curl, python3 and about 8 cores. All of it runs in
# network and mount namespaces of its own.
set -eu
: "${NODES:=100}" "${PPS:=1500}" "${RATE:=2000}" "${ROUTE:=fixed}" "${LATE:=6}" "${WATCH:=30}" "${WITHIN:=15}"
if [ -z "${INSIDE:-}" ]; then INSIDE=1 exec unshare --net --mount "$0" "$@"; fi
serve=$(realpath "$1") bench=$(realpath "${2:-$1}") dir=$(mktemp -d) pids=() load=''
trap '{ kill -9 "${pids[@]}" $load || true; wait; } 2>/dev/null; [ -n "${KEEP:-}" ] && echo "kept $dir" || rm -rf "$dir"' EXIT
mkdir -p /run/netns; mount -t tmpfs none /run/netns; mount -t tmpfs none /dev/shm
ip link set lo up; ip addr add 10.9.255.1/32 dev lo; sysctl -qw net.ipv4.ip_forward=1
addr() { echo 10.9.$(($1 / 250)).$(($1 % 250 + 1)); }
# With mpu, every small packet costs the same 2,000 bytes. The queue holds about a second.
limit="root tbf rate $((PPS * 16))kbit mpu 2000 burst 100k limit $((PPS * 100))"
for ((i = 0; i < NODES; i++)); do
  ip netns add n$i
  ip link add v$i type veth peer name eth0 netns n$i
  ip link set v$i up; ip route add "$(addr $i)" dev v$i
  ip -n n$i -batch - <<<"link set lo up
addr add $(addr $i)/32 dev eth0
link set eth0 up
route add default via 10.9.255.1 dev eth0 onlink"
  tc qdisc add dev v$i $limit; tc -n n$i qdisc add dev eth0 $limit
  all=${all:+$all,}$(addr $i):24000
done
start() {
  GOMAXPROCS=1 ip netns exec n$1 "$serve" serve --insecure --dir "$dir/n$1" --name n$1 --host h$1 --zone z$(($1 % 3)) --max-memory 1GiB \
    --listen "$(addr $1):24000" --peer-listen "$(addr $1):24001" --http "$(addr $1):24002" \
    --join "$(addr 0):24001,$(addr 1):24001,$(addr 2):24001" >>"$dir/n$1.log" 2>&1 &
  pids[$1]=$!
}
for ((i = 0; i < NODES; i++)); do start $i; done
sleep 3; "$serve" init --addr "$all" --timeout 60s >/dev/null 2>&1; sleep 5

hot="$bench bench hot --addr $all --seed 1 --conns $NODES --pipeline 2048 --workers 1 --gather 2ms --warmup 0s"
$hot --rate 100 --duration 1s >/dev/null 2>&1
members=$(for ((i = 0; i < NODES; i++)); do # Only the members now have receipts.
  curl -sm 5 "http://$(addr $i):24002/metrics" | grep -q '^regrid_receipts [1-9]' && echo -n " $i" &
done; wait)
begin=$(($(date +%s) + 3)) cut=8 back=10
$hot --route "$ROUTE" --rate "$RATE" --start-at $begin --duration $((back + LATE + WATCH))s --json >"$dir/bench.json" 2>"$dir/bench.txt" &
load=$!
at() { while (($(date +%s) < begin + $1)); do sleep 0.05; done; }
at $cut; { kill -9 "${pids[@]}"; wait "${pids[@]}" || true; } 2>/dev/null; rm -rf /dev/shm/*
at $back; for ((i = 0; i < NODES; i++)); do [[ "$members " == *" $i "* ]] || start $i; done
at $((back + LATE)); for i in $members; do start $i; done
echo "members:$members"
set -- $members
for ((t = 5; t < WATCH; t += 10)); do
  at $((back + LATE + t))
  echo "+$t s, at n$1: $(ip netns exec n$1 ss -Htn state established '( sport = :24001 or dport = :24001 )' | wc -l) peer connections;" \
    "inbound: $(tc -s qdisc show dev v$1 | grep -oE 'dropped [0-9]+|backlog [^ ]+ [0-9]+p' | paste -sd' ')"
done
wait $load || true; load=
python3 - "$dir/bench.json" $cut $((back + LATE)) "$RATE" "$WITHIN" <<'PY'
import json, sys
result = json.load(open(sys.argv[1])); cut, back, rate, within = map(int, sys.argv[2:])
done = [p["completed"] for p in result["steps"][0]["series"]]
print("answered in each second before the cut:", *done[:cut])
print("and from the members' start:", *done[back:])
print({k: result[k] for k in ("checked", "wrong", "read_back", "unread")})
if sum(done[2:cut - 1]) < 0.9 * rate * (cut - 3):
    print("FAIL: the load was not held even before the cut (the same storm, or too slow a machine)"); sys.exit(2)
served = next((t - back for t in range(back, len(done) - 4) if done[t] and sum(done[t:t + 5]) >= 4 * rate), None)
held = sum(done[-10:]) >= 0.8 * rate * 10
ok = served is not None and served <= within and held and result["wrong"] == 0
print("PASS:" if ok else "FAIL:", "still down when the load ended" if served is None else f"served after {served} s" + ("" if held else ", but did not hold"))
sys.exit(not ok)
PY
