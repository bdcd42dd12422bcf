#!/usr/bin/env bash
# Grows, freezes and reboots clusters of many nodes on one machine, under load, and prints one line for each row.
# It needs jq. The rows are sized for 32 CPUs, but for rest and crowded, which need two.
set -euo pipefail

usage() {
	cat >&2 <<-EOF
		usage: scripts/fleet.sh [-b BINARY] [-n NODES] [-d SECONDS] [-o DIR] ROW...
		  -b  the build that serves (default: this checkout's). The generator is \$REGRID, or else this checkout's
		  -n  the number of nodes at the end, in place of a row's own
		  -d  seconds of load, likewise
		  -o  directory for each row's logs and reports (default: a new one)
		rows: $(sed -n '/^run_row/,/^}/s/^\t\([a-z0-9-]*\)) .*/\1/p' "$0" | xargs)
		It uses loopback ports from 21000 to 25000. Waits are in ms.
	EOF
	exit 2
}

server='' size='' length='' out=''
while getopts b:n:d:o:h option; do
	case $option in
	b) server=$(realpath "$OPTARG") ;;
	n) size=$OPTARG ;;
	d) length=$OPTARG ;;
	o) out=$OPTARG ;;
	*) usage ;;
	esac
done
shift $((OPTIND - 1))
[[ $# -gt 0 && ${size:-1},${length:-1} =~ ^[0-9]{1,3},[0-9]+$ ]] || usage

out=${out:-$(mktemp -d -t fleet-XXXXXX)}
mkdir -p "$out"
if [[ -z ${REGRID:-} ]]; then
	REGRID=$(realpath "$out")/regrid
	go build -C "$(dirname "$0")/.." -o "$REGRID" ./cmd/regrid
fi
generator=$REGRID server=${server:-$REGRID}
mapfile -t cpus < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r low high; do seq "$low" "${high:-$low}"; done)

now() { date +%s%3N; }
addresses() { seq -s, -f '127.0.0.1:%g' $(($1 + 1)) $(($1 + $2)); }
cpu_list() { IFS=, && echo "${cpus[*]:$1:$2}"; }
all_cpus() { cpu_list 0 ${#cpus[@]}; }
# A row may replace these two. The first is given a node's number.
node_cpus() { all_cpus; }
generator_cpus() { all_cpus; }

# start FIRST LAST launches nodes, dealt into three zones.
start() {
	local n
	for n in $(seq "$1" "$2"); do
		GOMAXPROCS=${workers:-1} taskset -c "$(node_cpus "$n")" "$server" serve --dir "$data/n$n" --name "n$n" --host "n$n" --zone "z$((n % 3))" \
			--marker-dir "$markers" --join "$(addresses 22000 3)" --listen "127.0.0.1:$((21000 + n))" \
			--peer-listen "127.0.0.1:$((22000 + n))" --http "127.0.0.1:$((23000 + n))" >>"$logs/n$n.log" 2>&1 &
		pids[n]=$!
	done
}

await_listening() {
	local n
	for n in "${!pids[@]}"; do
		until { : <>"/dev/tcp/127.0.0.1/$((21000 + n))"; } 2>/dev/null; do
			kill -0 "${pids[n]}"
			sleep 0.01
		done
	done
}

# await_health SECONDS returns once the cluster has all the nodes that run, and no slot has yet to move.
await_health() {
	local end=$((SECONDS + $1))
	until "$server" status --json --wait $((end - SECONDS + 2))s --addr "$(addresses 21000 3)" >"$logs/status.json" 2>>"$logs/status.log" &&
		jq -e ".nodes | length == ${#pids[@]}" "$logs/status.json" >/dev/null; do
		((SECONDS < end)) || return
		sleep 1
	done
}

found() {
	start 1 "$1"
	await_listening
	"$server" init --addr "$(addresses 21000 "$1")" >&2
	await_health 60
}

# load SECONDS FLAG... starts the generator, and returns once its load has run for two of those seconds.
load() {
	: >"$logs/load.log"
	taskset -c "$(generator_cpus)" "$generator" bench "${@:2}" --json --addr "$(addresses 21000 5)" --warmup 1s --duration "${length:-$1}s" \
		>"$logs/load.json" 2>"$logs/load.log" &
	loader=$!
	until grep -q '^open loop' "$logs/load.log"; do
		kill -0 $loader
		sleep 0.05
	done
	sleep 3
}

light_load() { load "$1" spread --rate "$2" --registers 20000 --no-preload --workers 1; }

load_figures() {
	wait $loader || true # A run with a wrong answer fails, and still has a report.
	figures=$(jq -r 'def short: round? // .; .wrong as $wrong | .steps[0] |
		"max=\(.all.max_ms | short) worst_second_p99=\([.series[].p99_ms] | max | short) failed=\(.all.failed) wrong=\($wrong) steal%=\(.host.steal * 100 | round)"' "$logs/load.json")
}

ticks() { for pid in "${pids[@]}"; do cat "/proc/$pid"/task/*/schedstat; done | awk '{ ns += $1; runs += $3 } END { printf "%.0f %.0f\n", ns, runs }'; }

rest() {
	found "$1"
	sleep 10
	local before
	before=$(ticks)
	sleep 10
	echo "$before $(ticks)" | awk -v nodes="$1" '{ printf "core%%=%.2f wakings=%.0f\n", ($3 - $1) / 1e8 / nodes, ($4 - $2) / 10 / nodes }'
}

# join LAST adds nodes while the load runs.
join() {
	local began healthy=never
	began=$(now)
	start $((${#pids[@]} + 1)) "$1"
	! await_health 120 || healthy=$((($(now) - began + 500) / 1000))
	load_figures
	echo "healthy_s=$healthy $figures links_ended=$(cat "$logs"/n*.log | grep -c 'link ended')"
}

# shellcheck disable=SC2317,SC2329
crowded() {
	node_cpus() { cpu_list 0 1; }
	generator_cpus() { cpu_list 1 1; }
	found 5
	light_load 60 20
	join "$1"
}

double() {
	found $(($1 / 2))
	light_load 35 2000
	join "$1"
}

# shellcheck disable=SC2317,SC2329
grow() {
	node_cpus() { cpu_list $((3 * $1 - 3)) 3; }
	generator_cpus() { cpu_list 21 10; }
	workers=3
	found 5
	load 35 rush --rate 330000 --conns 40000 --registers 2000000
	join 7
}

zone() {
	local n frozen=()
	((${#pids[@]})) || found "$1"
	for ((n = 3; n <= $1; n += 3)); do frozen+=("${pids[n]}"); done
	light_load 12 2000
	kill -STOP "${frozen[@]}"
	sleep 3
	kill -CONT "${frozen[@]}"
	load_figures
	await_health 60
	echo "$figures"
}

reboot() {
	((${#pids[@]})) || found "$1"
	light_load 12 2000
	stop
	rm -rf "${markers:?}"/*
	local began listening
	began=$(now)
	start 1 "$1"
	await_listening
	listening=$(now)
	until "$server" status --json --addr "$(addresses 21000 3)" >"$logs/status.json" 2>/dev/null; jq -e '.slots.serving == .slots.total' "$logs/status.json" >/dev/null; do
		(($(now) - listening < 60000))
		sleep 0.2
	done
	local served=$(($(now) - listening))
	load_figures
	echo "listen_ms=$((listening - began)) serve_ms=$served $figures"
}

stop() { ((${#pids[@]} == 0)) || { kill -9 "${pids[@]}" && wait "${pids[@]}"; } 2>/dev/null || true; }

run_row() {
	case $1 in
	rest) rest "${size:-50}" ;;
	crowded) crowded "${size:-50}" ;;
	double) double "${size:-300}" ;;
	grow) grow ;;
	zone) zone "${size:-300}" ;;
	reboot) reboot "${size:-300}" ;;
	double-zone-reboot) double "${size:-300}" && zone ${#pids[@]} && reboot ${#pids[@]} ;;
	*) echo "there is no row $1" >&2 && return 2 ;;
	esac
}

status=0
for row; do
	logs=$(mktemp -d -p "$out" "$row.XXXX")
	(
		pids=() data=$(mktemp -d) markers=$(mktemp -d -p /dev/shm) loader=
		trap 'stop; [[ -z $loader ]] || kill $loader 2>/dev/null || true; rm -rf "$data" "$markers"' EXIT
		run_row "$row"
	) >"$logs/figures" 2>"$logs/script.log" &
	if ! wait $!; then
		echo "FAILED: $(tail -n 2 "$logs/script.log" | cut -c -200)" >>"$logs/figures"
		status=1
	fi
	sed "s/^/$row /" "$logs/figures"
done
exit $status
