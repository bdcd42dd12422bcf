#!/usr/bin/env bash
# Fills three nodes with small keys, and times what goes by their number: counts, scans, an export, a restart and an import.
# A light client runs beside each. It needs curl, GNU time, valkey-server and valkey-cli.
set -euo pipefail

usage() {
	cat >&2 <<-EOF
		usage: scripts/large.sh [-r REPLICAS] [-p PORT] KEYS
		  -r  copies of each key (default: 3)
		  -p  the first of 400 loopback ports (default: 21000)
		The build is \$REGRID, or else this checkout's. One key in a thousand has an expiry. Each copy of a key takes 100 bytes
		of memory and 150 in TMPDIR, where the backup takes another 100. The nodes share the CPUs with the tools, which yield to them.
	EOF
	exit 2
}

replicas=3 base=21000
while getopts r:p:h option; do
	case $option in
	r) replicas=$OPTARG ;;
	p) base=$OPTARG ;;
	*) usage ;;
	esac
done
shift $((OPTIND - 1))
[[ $# == 1 && $1,$replicas,$base =~ ^[0-9]+,[13],[0-9]+$ ]] || usage
keys=$1 work=$(mktemp -d) pids=() first=$((base + 1)) nodes=$(seq -s, -f '127.0.0.1:%g' $((base + 1)) $((base + 3)))
trap 'stop; rm -rf "$work"' EXIT
if [[ -z ${REGRID:-} ]]; then
	REGRID=$work/regrid
	go build -C "$(dirname "$0")/.." -o "$REGRID" ./cmd/regrid
fi

now() { date +%s%3N; }
await_port() { until valkey-cli -p "$1" ping >/dev/null 2>&1; do kill -0 "${pids[@]}" && sleep 0.05 || return; done; }
stop() { ((${#pids[@]} == 0)) || { kill -9 "${pids[@]}" && wait "${pids[@]}"; } 2>/dev/null || true; }
ticks() { for pid in "${pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
takeovers() { for n in 1 2 3; do curl -sf "127.0.0.1:$((base + 200 + n))/metrics"; done | awk '/^regrid_takeovers_total/ { sum += $2 } END { print sum }'; }

start() {
	pids=()
	for n in 1 2 3; do
		GOMAXPROCS=$((($(nproc) + 2) / 3)) "$REGRID" serve --dir "$work/n$n" --name "n$n" --host "n$n" --listen "127.0.0.1:$((base + n))" \
			--peer-listen "127.0.0.1:$((base + 100 + n))" --http "127.0.0.1:$((base + 200 + n))" --cluster-listen "127.0.0.1:$((base + 300 + n))" \
			--join "127.0.0.1:$((base + 101))" >>"$work/n$n.log" 2>&1 &
		pids+=($!)
	done
	for n in 1 2 3; do await_port $((base + n)); done
}

found() {
	stop
	rm -rf "$work"/n?
	start
	"$REGRID" init --addr "$nodes" --replicas "$replicas" 2>/dev/null >&2
	"$REGRID" status --addr "$nodes" --wait 1m >/dev/null
}

fill() {
	awk -v keys="$keys" 'BEGIN { for (i = 0; i < keys; i++) printf "SET k%011d 12345678%s\r\n", i, i % 1000 ? "" : " EX 86400" }' |
		valkey-cli -p "$1" --pipe >/dev/null
}

# timed NAME COMMAND... prints its time, its own CPU and memory, the servers' CPU, and the last line of its output.
timed() {
	local began before
	before=$(ticks) began=$(now)
	command time -o "$work/time" -f '%U %S %M' nice -n 19 "${@:2}" 2>"$work/errors" | tail -n 1 >"$work/last" || { cat "$work/errors" >&2 && return 1; }
	awk -v name="$1" -v ms=$(($(now) - began)) -v ticks=$(($(ticks) - before)) -v last="$(tr -d '\r' <"$work/last")" \
		'{ printf "%s: ms=%d tool_cpu_s=%.1f tool_MiB=%d servers_cpu_s=%.1f [%s]", name, ms, $1 + $2, $3 / 1024, ticks / 100, last }' "$work/time"
}

# beside NAME COMMAND... is timed with the light client.
beside() {
	local light before
	before=$(takeovers)
	"$REGRID" bench spread --addr "$nodes" --rate 500 --registers 2000 --no-preload --workers 1 --warmup 1s --duration 1h \
		>/dev/null 2>"$work/light.log" &
	light=$!
	sleep 3
	timed "$@"
	sleep 2
	kill $light
	wait $light || true # It says that it was stopped.
	# A second's line has the p99, and ends with what went other than plainly: calls that were hedged, refused or wrong.
	awk '$1 ~ /^[1-9]/ { print $4 }' "$work/light.log" | sort -n |
		awk '{ p99[NR] = $1 } END { printf " median_second_p99=%.1f worst_second_p99=%.1f", p99[int((NR + 1) / 2)], p99[NR] }'
	printf ' met=[%s]' "$(awk '$1 ~ /^[1-9]/' "$work/light.log" | grep -oE '[A-Za-z]+' | sort -u | xargs)"
	echo " takeovers=$(($(takeovers) - before))"
}

scan() { echo "valkey-cli -p $1 --scan --count 1000 --pattern '$2' | wc -l"; }

found
fill $first
for _ in 1 2 3; do beside dbsize valkey-cli -p $first dbsize; done
beside info valkey-cli -p $first info all
beside scan-none bash -c "$(scan $first 'promo:*')"
beside scan-all bash -c "$(scan $first '*')"
beside export "$REGRID" export --addr "$nodes" "$work/backup.jsonl"
for _ in 1 2 3; do
	stop
	began=$(now)
	start
	"$REGRID" status --addr "$nodes" --wait 5m >/dev/null
	echo "restart: ms=$(($(now) - began)) servers_cpu_s=$(($(ticks) / 100))"
done
found
beside import "$REGRID" import --addr "$nodes" "$work/backup.jsonl"
beside dbsize valkey-cli -p $first dbsize
stop
rm -rf "$work"/n? "$work/backup.jsonl"

valkey-server --port $first --save '' >/dev/null &
pids=($!)
await_port $first
fill $first
timed valkey-scan-none bash -c "$(scan $first 'promo:*')" && echo
timed valkey-scan-all bash -c "$(scan $first '*')" && echo
