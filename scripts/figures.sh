#!/usr/bin/env bash
# Runs the loads behind docs/performance.md, each on a fresh cluster, and prints one line for each.
# It needs jq, curl and 32 CPUs. The last CPU stays free, since it takes the disk's interrupts.
set -euo pipefail

usage() {
	cat >&2 <<-EOF
		usage: scripts/figures.sh [-b BINARY] [-d SECONDS] [-r RATE] [-p PORT] [-o DIR] [-s] [-t] ROW...
		  -b  the build that serves (default: this checkout's). The generator is \$REGRID, or else this checkout's
		  -d  measured seconds (default 10; 30 for the silent and peak rows, 45 for grow and refill, and 150 for the held ones)
		  -r  operations a second, in place of an open loop's own. Several, with commas, run in turn
		  -p  first of the loopback ports (default 7600); regrid also uses some 1000, 2000 and 3000 higher
		  -o  directory for each run's full report (default: a new one)
		  -s  add each second's p99 to the line, the warm-up's too, for scripts/plot.sh
		  -t  only try the rows, unpinned and at a hundredth of their size
		rows: $(sed -n '/^run_row/,/^}/s/^\t\([a-z0-9-]*\)) .*/\1/p' "$0" | xargs)
		Lone calls travel as the Go client's do. Add -creds to the name of a load to give it credentials, and then -tcp to keep it to TCP.
		The peak has credentials unless its name says plain or fixed.
		Waits are in ms. noise needs root, valkey needs valkey-server, and upgrade needs the old build in \$PREVIOUS.
	EOF
	exit 2
}

server='' length='' rate='' port=7600 out='' divisor=1 series=false
while getopts b:d:r:p:o:sth option; do
	case $option in
	b) server=$(realpath "$OPTARG") ;;
	d) length=$OPTARG ;;
	r) rate=$OPTARG ;;
	p) port=$OPTARG ;;
	o) out=$OPTARG ;;
	s) series=true ;;
	t) divisor=100 ;;
	*) usage ;;
	esac
done
shift $((OPTIND - 1))
[[ $# -gt 0 && ${length:-1},$port,${rate:-1} =~ ^[0-9]+(,[0-9]+){2,}$ ]] || usage

root=$(cd "$(dirname "$0")/.." && pwd)
out=${out:-$(mktemp -d -t figures-XXXXXX)}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
mkdir -p "$out"
if [[ -n ${REGRID:-} ]]; then cp "$REGRID" "$scratch/regrid"; else go build -C "$root" -o "$scratch" ./cmd/regrid; fi
export REGRID=$scratch/regrid
served_by=(${server:+--binary "$server"})
server=${server:-$REGRID}
creds=$scratch/creds
"$REGRID" creds --out "$creds" >/dev/null

trying() { ((divisor > 1)); }
# on CPUS COMMAND...
on() { if trying; then "${@:2}"; else taskset -c "$@"; fi; }
sized() { echo $(($1 / divisor)); }
# few_clients leaves their number to the generator, which goes by the transport, unless the row is only tried.
few_clients() { ! trying || echo --conns 400; }
at() { echo --rate "${rate:-$(sized "$1")}"; }

# bench CORES FLAG... gives each of five nodes, or $nodes, so many cores, and the generator the next eleven, or $generator_cores.
bench() {
	local pinning=(--cores-per-node "$1")
	! trying || pinning=(--no-pin)
	on "0-$((${nodes:-5} * $1 + ${generator_cores:-11} - 1))" "${beside[@]}" "$REGRID" bench --json "${served_by[@]}" --port "$port" --dir "$scratch" \
		--nodes "${nodes:-5}" --duration "${seconds}s" "${pinning[@]}" "${variant[@]}" "${@:2}"
}

# many FLAG... has 80 nodes share all cores with the generator.
many() {
	on 0-31 "$REGRID" bench spread --json --binary "$server" --dir "$scratch" --nodes 80 --no-pin --duration "${seconds}s" \
		--callers "$(sized 8192)" --registers "$(sized 500000)" --no-preload "$@"
}

noisy() {
	local cpus=0-19
	! trying || cpus=0
	go build -C "$root" -o "$scratch" ./scripts/noise
	local beside=("$scratch/noise" --cpus "$cpus" --)
	"$@"
}

# silence FLAG... runs at the peak's load for each surviving core, and freezes nodes for a third of the time.
# shellcheck disable=SC2046
silence() {
	bench 4 $(at 450000) --registers "$(sized 6000000)" $(few_clients) --workers 11 \
		--warmup 5s --freeze-at $((5 + seconds * 7 / 30))s --down-for $((seconds / 3))s "$@"
}

# flood FLAG... offers small nodes four times their capacity, and adds the report of light clients that run meanwhile.
# With credentials those are another user's.
flood() {
	local heavy login=()
	((${#access[@]} == 0)) || login=(--ca "$creds/ca.pem" --password "$(<"$creds/writer.password")")
	: >"$scratch/progress"
	generator_cores=26 bench 1 spread --registers "$(sized 2000000)" --workers 24 --callers "$(sized 16384)" --overload 4 "$@" \
		>"$scratch/heavy" 2>"$scratch/progress" &
	heavy=$!
	until grep -q '^open loop' "$scratch/progress" || ! kill -0 $heavy 2>/dev/null; do sleep 0.05; done
	on 30 "$REGRID" bench counters --json --addr "127.0.0.1:$port" --prefix light --no-preload --registers 1000 --rate 1000 --conns 200 "${login[@]}" "${transport[@]}" \
		--duration "${seconds}s" >"$scratch/light" 2>"$scratch/light.log" || cat "$scratch/light.log" >&2
	wait $heavy
	local status=$?
	cat "$scratch/progress" >&2
	jq -s '.[1] as $light | .[0] | .steps[-1].light = $light.steps[0].all | .wrong += $light.wrong' "$scratch/heavy" "$scratch/light" && return $status
}

# flood_of_clients has 15,000 of them. By TCP that is their connections, and they could not offer the load without a pipeline.
flood_of_clients() {
	local shape=(--transport udp --pipeline 1)
	((${#transport[@]} == 0)) || shape=(--pipeline 64)
	flood --conns "$(sized 15000)" --callers "$(sized 4096)" "${shape[@]}"
}

with_tls() { "$@" --creds "$creds"; }

# compared SYSTEM WORKLOAD FLAG... runs one of scripts/compare.sh, whose regrid is always the generator's build.
compared() {
	local size=(-c 4)
	! trying || size=(-c 0 -n 2)
	on 0-30 "$root/scripts/compare.sh" -s "$1" -w "$2" -r 1 -d "$seconds" -p "$port" -o "$scratch/compared" "${size[@]}" "${@:3}" >&2
	cat "$scratch/compared/$2.$1.1.json"
}

upgrade() {
	local status=0
	PORT=$port DURATION=${seconds}s "$root/scripts/upgrade-under-load.sh" "${PREVIOUS:?}" "$server" --json "$@" >"$scratch/upgrade" || status=$?
	sed '/^{/,$d' "$scratch/upgrade" >&2
	sed -n '/^{/,$p' "$scratch/upgrade"
	! grep -q 'the load ended before' "$scratch/upgrade" && return $status
}

# The next functions keep five nodes of $cores cores each, for a subshell that ends with end_five.
addresses() { seq -s, -f '127.0.0.1:%g' "$1" $(($1 + 4)); }
start() {
	local pinned=(taskset -c "$((cores * $1))-$((cores * $1 + cores - 1))")
	! trying || pinned=()
	"${pinned[@]}" "$server" serve --dir "$scratch/n$1" --name "n$1" --host "n$1" --marker-dir "$markers" --join "$(addresses $((port + 10)))" \
		--listen "127.0.0.1:$((port + $1))" --peer-listen "127.0.0.1:$((port + 10 + $1))" --http "127.0.0.1:$((port + 20 + $1))" "${access[@]}" >&2 &
	pids[$1]=$!
}
settle() { "$server" status --addr "$(addresses "$port")" --wait 30s "${access[@]}" >&2; }
found_five() {
	markers=$(mktemp -d -p /dev/shm)
	for n in 0 1 2 3 4; do start $n; done
	"$server" init --addr "$(addresses "$port")" "${access[@]}" "$@" >&2
}
load_five() { on $((5 * cores))-$((5 * cores + 10)) "$REGRID" bench spread --addr "$(addresses "$port")" --duration 1s --warmup 0s "$@" >&2; }
end_five() {
	kill -9 "${pids[@]}"
	wait
	rm -rf "$markers" "$scratch"/n[0-4]
}

# amid COMMAND FLAG... runs the command 8 s into the measured time of a load, and adds the p99 of its worst second.
amid() {
	local load
	: >"$scratch/progress"
	on 20-30 "$REGRID" bench --json --warmup 5s --duration "${seconds}s" "${variant[@]}" "${@:2}" >"$scratch/amid" 2>"$scratch/progress" &
	load=$!
	until grep -qE '^ +12 +[0-9]+ ' "$scratch/progress" || ! kill -0 $load 2>/dev/null; do sleep 0.1; done
	"$1"
	wait $load
	local status=$?
	cat "$scratch/progress" >&2
	jq '.steps[0] |= (.worst_second = ([.series[5:][].p99_ms] | max))' "$scratch/amid" && return $status
}

# grow FLAG... finds what three nodes of four cores can take, and offers 70% of that while two more join.
grow() (
	local n cores=4 pids=() markers three most
	trap end_five EXIT
	markers=$(mktemp -d -p /dev/shm) three=$(addresses "$port" | cut -d, -f1-3)
	for n in 0 1 2; do start $n; done
	"$server" init --addr "$three" "${access[@]}" >&2 || exit
	most=$(on 20-30 "$REGRID" bench spread --json --addr "$three" --callers "$(sized 32768)" --duration 5s "${variant[@]}" "$@" | jq '.steps[0].rate * 0.7 | round') || exit
	# shellcheck disable=SC2317,SC2329 # amid calls it
	join_two() { start 3 && start 4; }
	amid join_two spread --addr "$(addresses "$port")" --rate "${rate:-$most}" "$@"
)

# refill FLAG... restarts one of five nodes of four cores on an empty disk, under load.
refill() (
	local cores=4 pids=() markers
	trap end_five EXIT
	# shellcheck disable=SC2317,SC2329 # amid calls it
	replace_disk() {
		kill -9 "${pids[4]}"
		wait "${pids[4]}"
		rm -rf "$scratch/n4"
		sleep 2
		start 4
	}
	found_five && settle && amid replace_disk "$@" --addr "$(addresses "$port")"
)

# restore FLAG... loads five nodes of four cores, and times their export and its import into five new ones, by a command
# on four more cores. The first cluster has a short retry window, a quarter of which must pass before the import can end.
restore() (
	local n cores=4 pids=() markers exported imported
	trap end_five EXIT
	timed() {
		local began
		began=$(date +%s%3N)
		on 20-23 "$server" "$@" --addr "127.0.0.1:$port" >&2 && echo $(($(date +%s%3N) - began))
	}
	found_five --retry-window 8s && load_five "$@" && exported=$(timed export "$scratch/before") || exit
	end_five
	found_five && settle && imported=$(timed import "$scratch/before") && timed export "$scratch/after" >&2 || exit
	jq -n '{restore: $ARGS.named}' --arg keys "$(grep -c '^{"key' "$scratch/after")" --arg export_ms "$exported" --arg import_ms "$imported" \
		--arg wrong "$(grep -h '^{"key' "$scratch"/{before,after} | LC_ALL=C sort | uniq -u | wc -l)"
)

# restart FLAG... loads five nodes of two cores, and then three times kills one and times it until it is ready.
restart() (
	local n began cores=2 pids=() times=() markers
	trap end_five EXIT
	found_five && load_five "$@" || exit
	for n in 1 2 3; do
		settle || exit
		kill -9 "${pids[n]}"
		wait "${pids[n]}"
		began=$(date +%s%3N)
		start $n
		until curl -sf "127.0.0.1:$((port + 20 + n))/readyz" >/dev/null; do
			(($(date +%s%3N) - began < 30000)) || exit
			sleep 0.02
		done
		times+=($(($(date +%s%3N) - began)))
	done
	jq -n '{ready_ms: $ARGS.positional}' --args "${times[@]}"
)

# crowd CORES FLAG... has stock clients connect at once to one node.
crowd() (
	local pid markers pinned=(taskset -c "0-$(($1 - 1))") rest=$1-30 addr=(--addr "127.0.0.1:$port")
	shift
	markers=$(mktemp -d -p /dev/shm)
	trap 'kill -9 "$pid"; wait 2>/dev/null; rm -rf "$markers" "$scratch/lone"' EXIT
	go build -C "$root" -o "$scratch" ./scripts/crowd
	! trying || pinned=()
	"${pinned[@]}" "$server" serve --dir "$scratch/lone" --name lone --marker-dir "$markers" --listen "127.0.0.1:$port" \
		--peer-listen "127.0.0.1:$((port + 10))" --join "127.0.0.1:$((port + 10))" "$@" >&2 &
	pid=$!
	"$server" init "${addr[@]}" "$@" >&2 && on "$rest" "$scratch/crowd" "${addr[@]}" --clients "$(sized 18000)" --within "$((2 * seconds))s" "$@"
)

# run_row NAME prints the generator's report. Each group of flags is meant to be split into words.
# shellcheck disable=SC2046,SC2086
run_row() {
	local seconds=10 access=() transport=() variant
	[[ $1 != *-tcp ]] || transport=(--transport tcp)
	[[ ${1%-tcp} != *-creds ]] || access=(--creds "$creds")
	variant=("${access[@]}" "${transport[@]}")
	set -- "${1%-tcp}"
	set -- "${1%-creds}"
	[[ $1 != grow && $1 != refill ]] || seconds=45
	[[ $1 != silent* && $1 != peak* ]] || seconds=30
	[[ $1 != *-held ]] || seconds=150
	seconds=${length:-$seconds}
	local beside=() registers rush deep="--conns 110 --pipeline 1024" midway=$((2 + seconds / 3))s
	registers="--registers $(sized 2000000)"
	rush="$(at 300000) $(few_clients) $registers"
	case $1 in
	peak) silence peak ;;
	peak-plain) silence peak --no-creds ;;
	peak-fixed) silence peak --no-creds --route fixed ;;
	silent) silence rush --hot-share 0.3333 --victims 2 ;;
	silent-fixed) silence rush --hot-share 0.3333 --victims 2 --route fixed ;;
	rush-2) bench 2 $rush ;;
	rush-4) bench 4 $rush ;;
	rush-700) bench 4 $(at 700000) $(few_clients) $registers ;;
	rush-750) bench 4 $(at 750000) $(few_clients) $registers ;;
	noise) noisy bench 4 $rush ;;
	killed) bench 4 $rush --kill-at $midway ;;
	frozen) bench 4 $rush --freeze-at $midway ;;
	fixed-2) bench 2 $rush --route fixed ;;
	fixed-4) bench 4 $rush --route fixed ;;
	tls) with_tls bench 4 $rush --transport tcp ;;
	unpipelined) bench 4 spread $rush --pipeline 1 ;;
	bulk) bench 4 $rush --bulk $(sized 100) ;;
	values) bench 4 values $rush --small-size 8-1024 ;;
	large) bench 4 $rush --registers $(sized 20000000) ;;
	upgrade) upgrade $rush ;;
	restart) restart $registers ;;
	restore) restore $registers ;;
	grow) grow --registers $(sized 10000000) $deep ;;
	refill) refill values --registers $(sized 9000000) --small-size 8-100 $(at 360000) --conns $(sized 4000) --pipeline 16 --workers 11 ;;
	spread-4) bench 4 spread $registers $deep --callers $(sized 32768) ;;
	spread-2) bench 2 spread $registers $deep --callers $(sized 16384) ;;
	spread-1) bench 1 spread $registers $deep --callers $(sized 8192) ;;
	reads-1) bench 1 spread $registers $deep --callers $(sized 8192) --writes 0 ;;
	spread-held) length=$seconds run_row spread-4 ;;
	alone-4) nodes=1 bench 4 spread $registers $deep --callers $(sized 32768) ;;
	alone-8) nodes=1 bench 8 spread $registers $deep --callers $(sized 32768) ;;
	alone-16) nodes=1 bench 16 spread $registers $deep --callers $(sized 32768) ;;
	cores-6) nodes=6 generator_cores=7 bench 1 spread $registers --conns 168 --pipeline 1024 --callers $(sized 12288) ;;
	cores-24) nodes=24 generator_cores=7 bench 1 spread $registers --conns 168 --pipeline 1024 --callers $(sized 49152) ;;
	many) many ;;
	many-fixed) many --route fixed ;;
	uuid) bench 4 spread $registers $deep --callers $(sized 16384) --ids uuid ;;
	valkey) compared sharded spread ;;
	valkey-held) compared sharded spread ;;
	search) compared regrid rush -t ;;
	search-valkey) compared sharded rush -t ;;
	transfers) bench 4 transfers --conns 64 --pipeline 1024 --callers $(sized 32768) ;;
	transfers-valkey) compared sharded transfers-spread ;;
	large-reads) bench 4 rewrite --writes 0 --value-size 262144 --workers 10 --callers 128 --conns 150 --pipeline 16 ;;
	large-reads-valkey) compared sharded large-reads ;;
	hot-2m) bench 4 hot $deep $(at 2000000) ;;
	hot-open) bench 4 hot $deep $(at 1000000) ;;
	hot-closed) bench 4 hot $deep --callers $(sized 8192) ;;
	pipelined) bench 4 $registers $deep $(at 1000000) ;;
	stepped) bench 4 $registers $deep --warmup 0s --rate "${rate:-$(for n in 3 6 10 15 20 25; do sized ${n}00000; done | paste -sd,)}" ;;
	script) bench 2 script --callers $(sized 4096) ;;
	promo) bench 4 promo $(at 100000) --warmup 1s ;;
	promo-killed) bench 4 promo $(at 100000) --warmup 1s --kill-at $((seconds - 2))s --down-for 2s ;;
	single) bench 4 single ;;
	idle) bench 4 single --rate 1 ;;
	edit) bench 4 edit ;;
	zones) bench 4 zones ;;
	subscribers) bench 4 prefix --conns $(sized 10000) --rate 2 ;;
	storm) bench 4 storm --kill-at $midway ;;
	go-client) bench 4 spread $registers --clients 1 --callers $(sized 4096) ;;
	go-batch) bench 4 spread $registers --clients 1 --batch 1024 --callers $(sized 32768) ;;
	overload-spread) generator_cores=26 bench 1 spread $registers --workers 24 --conns 120 --callers $(sized 16384) --overload 2,5 ;;
	overload-script) bench 2 script --callers $(sized 4096) --overload 2,5 ;;
	flood) flood_of_clients ;;
	flood-deep) flood --conns 120 ;;
	flood-many) flood --conns $(sized 10000) --pipeline 64 ;;
	flood-wide) flood --conns $(sized 40000) --pipeline 4 ;;
	crowd) crowd 1 ;;
	crowd-tls-1) with_tls crowd 1 ;;
	crowd-tls-2) with_tls crowd 2 ;;
	crowd-tls-4) with_tls crowd 4 ;;
	default-32) on 0-31 "$REGRID" bench peak --json --binary "$server" ;;
	default-2) on 0-1 "$REGRID" bench peak --json --binary "$server" ;;
	*) echo "there is no row $1" >&2 && return 2 ;;
	esac
}

# A long run also shows the p99 of its median second, and the largest node's memory at each quarter.
# shellcheck disable=SC2016
readonly line='
	def short: if type == "string" then . elif . >= 100 then round else . * 10 | round / 10 end;
	def field($name; value): value // empty | " \($name)=\(short)";
	(.ready_ms // empty | "\($row) ready_ms=\(join(","))"),
	(.restore // empty | "\($row) " + (to_entries | map("\(.key)=\(.value)") | join(" "))),
	(select(.attempts) | "\($row) in=\(.in) seconds=\(.seconds) attempts=\(.attempts)"),
	(select(.changes) | [$row, (.changes | field("p50"; .p50_ms), field("p99"; .p99_ms), field("max"; .max_ms)),
		field("wrong"; .wrong), field("steal%"; .host.steal * 100)] | add),
	(.highest_rate // empty | "\($row) highest_rate=\(round)"),
	(.wrong as $wrong | .transport as $by | .steps[]? | [
		$row, field("rate"; .rate),
		(.all | field("p50"; .p50_ms), field("p99"; .p99_ms), field("p99.9"; .p999_ms), field("max"; .max_ms), field("failed"; .failed)),
		field("worst_p99"; select(.events).worst.p99_ms), field("worst_second_p99"; .worst_second),
		(select($by == "udp") | " by=udp", field("by_tcp"; .fell_back), field("resent"; .resent)), field("slowest_p50"; select($row == "zones") | [.classes[].p50_ms] | max),
		field("wrong"; $wrong), field("cpu_us"; .server_cpu_us_per_op), field("rss_mb"; .peak_rss_mb), field("disk_b"; .disk_bytes_per_write),
		field("steal%"; .host // empty | .steal * 100), field("lag"; .lag | select(.ops > 0).p99_ms), field("generator_us"; .generator_cpu_us_per_op),
		field("idle_cores%"; select($row == "idle") | [.servers[].cores[]] | add / length * 100),
		field("shards"; .shards | select(. > 1)), field("small_p99"; .small.p99_ms), field("refused"; .refusals.ops),
		field("refusal_p99"; .refusals.p99_ms), (.light // empty | field("light_p99"; .p99_ms), field("light_failed"; .failed)),
		field("peer_b"; select($row == "edit").peer_bytes_per_write), field("repairs"; select($row == "storm").counters.repair_writes),
		field("takeovers"; select($row | test("^(noise|rush-4)")).counters.takeovers),
		(.overload // empty | field("times"; .factor), field("of_peak%"; .share_of_peak * 100), field("recovery_s"; .recovery_s)),
		(select(.seconds >= 60) | field("median_p99"; [.series[].p99_ms] | sort | .[length / 2 | floor]),
			(.servers // empty | [.[].rss_mb] | transpose | map(max) |
				" rss_quarters=" + ([.[length * (1, 2, 3, 4) / 4 - 1 | floor] | round | tostring] | join(",")))),
		(select($series) | " each_p99=" + ([.series[].p99_ms // 0 | short | tostring] | join(","))),
		(.errors // empty | " " + (to_entries | map("\(.key):\(.value)") | join(",")))
	] | add)'

status=0
for row; do
	report=$(mktemp -p "$out" "$row.XXXX.json")
	# A run with a wrong answer fails, and still has a report.
	if ! run_row "$row" >"$report" 2>"${report%json}log"; then
		echo "$row FAILED: $(tail -n 2 "${report%json}log" | cut -c -200)"
		status=1
	fi
	jq -r --arg row "$row" --argjson series $series "$line" "$report" || status=1
done
exit $status
