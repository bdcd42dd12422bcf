#!/usr/bin/env bash
# Takes a cluster of many nodes through faults and growth, under checked load, and prints one line for each story.
# A row fails if an operation does, if an answer is wrong, or if the cluster does not become healthy again.
# It needs jq. The rows are sized for 32 CPUs, but for rest and crowded, which need two. With -n 100, three carry the others.
set -euo pipefail

usage() {
	cat >&2 <<-EOF
		usage: scripts/fleet.sh [-b BINARY] [-n NODES] [-d SECONDS] [-l FLAGS] [-p PORT] [-m HOST,... -i INDEX] [-o DIR] ROW...
		  -b  the build that serves (default: this checkout's). The generator is \$REGRID, or else this checkout's
		  -n  the number of nodes at the end, in place of a row's own
		  -d  seconds of each run of the load, likewise. Runs overlap until a story has ended
		  -l  the workload and its flags for regrid bench, likewise. Each machine sends that much
		  -p  the first of 4,000 ports (default: 21000)
		  -m  deal the nodes out among these machines. Run the same command on each, with its place in the list as -i,
		      from 0. The nodes are then open to whoever reaches them. With a multiple of three, a zone has whole machines
		  -o  directory for each row's logs and reports (default: a new one)
		rows: $(sed -n '/^run_row/,/^}/s/^\t\([a-z0-9-]*\)) .*/\1/p' "$0" | xargs)
		Data goes into TMPDIR. Waits are in ms.
	EOF
	exit 2
}

server='' size='' length='' out='' base=21000 hosts=(127.0.0.1) me=0 own_load=() openly=()
while getopts b:n:d:l:p:m:i:o:h option; do
	case $option in
	b) server=$(realpath "$OPTARG") ;;
	n) size=$OPTARG ;;
	d) length=$OPTARG ;;
	l) read -ra own_load <<<"$OPTARG" ;;
	p) base=$OPTARG ;;
	m) IFS=, read -ra hosts <<<"$OPTARG" && openly=(--insecure) ;;
	i) me=$OPTARG ;;
	o) out=$OPTARG ;;
	*) usage ;;
	esac
done
shift $((OPTIND - 1))
machines=${#hosts[@]}
[[ $# -gt 0 && ${size:-1},${length:-9},$base,$me =~ ^[0-9]+,[0-9]+,[0-9]+,[0-9]+$ ]] || usage
((me < machines && ${size:-1} < 1000 * machines && ${length:-9} > 5)) || usage

out=${out:-$(mktemp -d -t fleet-XXXXXX)}
mkdir -p "$out"
if [[ -z ${REGRID:-} ]]; then
	REGRID=$(realpath "$out")/regrid
	go build -C "$(dirname "$0")/.." -o "$REGRID" ./cmd/regrid
fi
generator=$REGRID server=${server:-$REGRID}
mapfile -t cpus < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r low high; do seq "$low" "${high:-$low}"; done)

now() { date +%s%3N; }
fail() { echo "$*" >&2 && return 1; }
cpu_list() { IFS=, && echo "${cpus[*]:$1:$2}"; }
all_cpus() { cpu_list 0 ${#cpus[@]}; }
# A row may replace these two. The first is given a node's number.
node_cpus() { all_cpus; }
generator_cpus() { all_cpus; }

# Nodes are numbered from 1, and go to the machines and to three zones in turn. Node 0 is where the machines meet.
readonly client=0 peer=1000 http=2000
is_mine() { (($1 % machines == me)); }
leads() { ((me == 0)); }
address() { echo "${hosts[$2 % machines]}:$((base + $1 + $2 / machines))"; }
addresses() { for n in $(seq "$2"); do address "$1" "$n"; done | paste -sd,; }
listens() { { : <>"/dev/tcp/${1/://}"; } 2>/dev/null; }

serve() {
	local n=$1
	GOMAXPROCS=${workers:-1} exec taskset -c "$(node_cpus "$n")" "$server" serve --dir "$data/n$n" --name "n$n" --host "n$n" --zone "z$((n % 3))" \
		--marker-dir "$markers" --listen "$(address $client "$n")" --peer-listen "$(address $peer "$n")" --http "$(address $http "$n")" \
		"${openly[@]}" "${@:2}" >>"$logs/n$n.log" 2>&1
}

# These three take nodes' numbers, and act on those of this machine.
start() {
	local n seeds
	seeds=$(addresses $peer 3)
	for n; do
		is_mine "$n" || continue
		serve "$n" --join "$seeds" &
		pids[n]=$!
	done
	for n; do
		while is_mine "$n" && ! listens "$(address $client "$n")"; do
			kill -0 "${pids[n]}"
			sleep 0.01
		done
	done
}

signal() {
	local n
	for n in "${@:2}"; do [[ -z ${pids[n]:-} ]] || kill "-$1" "${pids[n]}"; done
}

stop() {
	local n
	signal "$@"
	for n in "${@:2}"; do
		[[ -z ${pids[n]:-} ]] || wait "${pids[n]}" 2>/dev/null || true
		unset 'pids[n]'
	done
}

# The machines keep in step through counters in a cluster of one node, which no story disturbs.
ask() {
	local reply
	printf '%s\r\n' "$*" >&"$meeting" && read -r reply <&"$meeting" && echo "${reply//[:$'\r']/}"
}

open_meeting() {
	local place end=$((SECONDS + 120))
	place=$(address $client 0)
	! leads || { node_cpus() { all_cpus; } && serve 0; } &
	host=$!
	until listens "$place"; do ((SECONDS < end)) && sleep 0.1; done
	! leads || "$server" init --addr "$place" >&2
	exec {meeting}<>"/dev/tcp/${place/://}"
	until [[ $(ask INCRBY failed 0) == 0 ]]; do ((SECONDS < end)) && sleep 0.1; done
}

# meet returns once every machine has called it as often.
meet() {
	ask INCR "meeting$((++meetings))" >/dev/null
	until [[ $(ask INCRBY "meeting$meetings" 0) == "$machines" ]]; do
		[[ $(ask INCRBY failed 0) == 0 ]] || fail "another machine has failed"
		sleep 0.05
	done
}

# part lets the others see the last meeting, before the first machine ends its place.
part() {
	meet
	ask INCR parted >/dev/null
	while leads && [[ $(ask INCRBY parted 0) != "$machines" ]]; do sleep 0.05; done
}

# await SECONDS CONDITION polls the status, of which the condition is a filter for jq.
await() {
	local end=$((SECONDS + $1))
	meet
	while leads && ! { status "${@:3}" && jq -e "$2" "$logs/status.json" >/dev/null; }; do
		((SECONDS < end)) || fail "after $1 s the status is not yet as it should be: $2"
		sleep 0.2
	done
	meet
}

status() { "$server" status --json --addr "$(addresses $client 3)" "$@" >"$logs/status.json" 2>>"$logs/status.log" || (($# == 0)); }
await_health() { await "$1" ".nodes | length == $nodes" --wait "${1}s"; }
await_service() { await 60 '.slots.serving == .slots.total'; }

# found NODES does nothing if an earlier story has left a cluster.
found() {
	((nodes == 0)) || return 0
	nodes=$1
	start $(seq "$nodes")
	meet
	! leads || "$server" init --addr "$(addresses $client "$nodes")" >&2
	await_health 60
}

# relay SECONDS FLAG... runs the generator again and again, with no gap, until the file "ended" is there.
relay() {
	local run=0 runs=() runner seconds=$1 failed=0
	trap 'kill "${runs[@]}" 2>/dev/null; exit' TERM
	until [[ -e $loads/ended ]]; do
		run=$((run + 1))
		: >"$loads/$run.log"
		taskset -c "$(generator_cpus)" "$generator" bench "${@:2}" --prefix "m$me-${loads##*.}-$run" --json --addr "$(addresses $client 5)" \
			--timeout 10s --warmup 1s --duration "${seconds}s" >"$loads/$run.json" 2>"$loads/$run.log" &
		runs+=($!)
		until grep -q '^open loop' "$loads/$run.log"; do kill -0 "${runs[-1]}" && sleep 0.05 || return; done
		sleep 2 && : >"$loads/begun"
		sleep $((seconds - 5)) &
		wait $!
	done
	for runner in "${runs[@]}"; do wait "$runner" || failed=1; done
	return $failed
}

# under_load SECONDS FLAG... -- STORY ARGUMENT... prints the story's figures, and then the load's.
under_load() {
	local seconds=${length:-$1} flags=() verdict=0
	for (( ; $# > 0; )); do shift && [[ $1 != -- ]] && flags+=("$1") || break; done
	((${#own_load[@]} == 0)) || flags=("${own_load[@]}")
	loads=$(mktemp -d -p "$logs" "$2.XXXX")
	relay "$seconds" "${flags[@]}" &
	loader=$!
	until [[ -e $loads/begun ]]; do kill -0 $loader && sleep 0.05 || fail "the load has not begun: $(tail -n 1 "$loads/1.log")"; done
	meet
	"${@:2}"
	: >"$loads/ended"
	wait $loader || verdict=$?
	jq -rs 'def most(f): map(f) | max | round? // .;
		"max=\(most(.steps[].all.max_ms)) worst_second_p99=\(most(.steps[].series[].p99_ms)) checked=\(map(.checked) | add)" +
		" failed=\(map(.steps[].all.failed) | add) wrong=\(map(.wrong) | add) steal%=\(most(.steps[].host.steal * 100))"' "$loads"/*.json
	((verdict == 0)) && jq -es 'all(.[].steps[]; .all.failed == 0)' "$loads"/*.json >/dev/null || fail "the load has not passed; see $loads"
	meet
}

light() { under_load "$1" spread --rate $((($2 + machines - 1) / machines)) --registers 20000 --no-preload --workers 1 -- "${@:3}"; }

ticks() { for pid in "${pids[@]}"; do cat "/proc/$pid"/task/*/schedstat; done | awk '{ ns += $1; runs += $3 } END { printf "%.0f %.0f\n", ns, runs }'; }

rest() {
	found "$1"
	sleep 10
	local before
	before=$(ticks)
	sleep 10
	echo "$before $(ticks)" | awk -v nodes=${#pids[@]} '{ printf "core%%=%.2f wakings=%.0f\n", ($3 - $1) / 1e8 / nodes, ($4 - $2) / 10 / nodes }'
}

# The stories. Each ends with a healthy cluster.

# join LAST adds nodes.
join() {
	local began first=$((nodes + 1))
	began=$(now) nodes=$1
	start $(seq $first "$nodes")
	await_health 120
	printf 'healthy_s=%d links_ended=%d ' $((($(now) - began + 500) / 1000)) "$(cat "$logs"/n*.log | grep -c 'link ended')"
}

freeze() {
	signal STOP $(seq 3 3 "$nodes")
	sleep 3
	signal CONT $(seq 3 3 "$nodes")
	await_health 60
}

# cut_power MISSING leaves so many nodes off until an operator has had the others go on. They are of one zone, so each slot has a majority.
cut_power() {
	local began listening missing
	missing=$(seq 6 3 "$nodes" | awk -v count="$1" 'NR <= count')
	stop KILL $(seq "$nodes")
	rm -rf "${markers:?}"/*
	meet
	began=$(now)
	# shellcheck disable=SC2046
	start $(seq "$nodes" | grep -vxF "${missing:-none}")
	meet
	listening=$(now)
	! leads || (($1 == 0)) || "$server" resume --addr "$(addresses $client 3)" >&2
	await_service
	printf 'listen_ms=%d serve_ms=%d ' $((listening - began)) $(($(now) - listening))
	# shellcheck disable=SC2086
	start $missing
	await_health 60
}

# roll restarts a quarter of a zone at a time.
roll() {
	local began wave waves=12
	began=$(now)
	for wave in $(seq $((waves < nodes ? waves : nodes))); do
		stop TERM $(seq "$wave" $waves "$nodes")
		start $(seq "$wave" $waves "$nodes")
		await_health 60
	done
	printf 'took_s=%d ' $((($(now) - began + 500) / 1000))
}

# shellcheck disable=SC2317,SC2329
crowded() {
	node_cpus() { cpu_list 0 1; }
	generator_cpus() { cpu_list 1 1; }
	found 5
	light 60 20 join "$1"
}

# shellcheck disable=SC2317,SC2329
grow() {
	node_cpus() { cpu_list $((3 * $1 - 3)) 3; }
	generator_cpus() { cpu_list 21 10; }
	workers=3
	found 5
	under_load 35 rush --rate 330000 --conns 40000 --registers 2000000 -- join 7
}

# tell STORY... takes one cluster through them in turn.
tell() {
	local story all=${size:-300}
	if [[ $1 == double ]]; then found $((all / 2)); else found "$all"; fi
	for story; do
		(($# == 1)) || printf '%s: ' "$story"
		case $story in
		double) light 35 2000 join "$all" ;;
		zone) light 12 2000 freeze ;;
		reboot) light 40 2000 cut_power 0 ;;
		resume) light 40 2000 cut_power $(((all + 49) / 50)) ;;
		roll) light 20 2000 roll ;;
		esac
	done
}

run_row() {
	case $1 in
	rest) rest "${size:-50}" ;;
	crowded) crowded "${size:-50}" ;;
	grow) grow ;;
	double) tell double ;;
	zone) tell zone ;;
	reboot) tell reboot ;;
	resume) tell resume ;;
	roll) tell roll ;;
	all) tell double zone reboot resume roll ;;
	*) fail "there is no row $1" ;;
	esac
}

clean_up() {
	(($? == 0)) || [[ -z $meeting ]] || ask INCR failed >/dev/null || true
	kill $loader 2>/dev/null || true
	stop KILL "${!pids[@]}" 2>/dev/null || true
	{ kill -KILL $host && wait $host; } 2>/dev/null || true
	rm -rf "$data" "$markers"
}

failures=0
for row; do
	logs=$(mktemp -d -p "$out" "$row.XXXX")
	(
		pids=() nodes=0 meetings=0 meeting='' host='' loader='' data=$(mktemp -d) markers=$(mktemp -d -p /dev/shm)
		trap clean_up EXIT
		open_meeting
		run_row "$row"
		part
	) >"$logs/figures" 2>"$logs/script.log" &
	if ! wait $!; then
		echo "FAILED: $(tail -n 2 "$logs/script.log" | cut -c -200)" >>"$logs/figures"
		failures=1
	fi
	sed "s/^/$row /" "$logs/figures"
done
exit $failures
