#!/usr/bin/env bash
# Upgrades five nodes one at a time under the rush, takes BACK (1) of them back and forward again, and
# finishes. It prints each step with its second, and then the load generator's report.
#
#   scripts/upgrade-under-load.sh OLD-BINARY NEW-BINARY [flags for regrid bench]
#
# Each node gets CORES (4) of the CPUs from FIRST_CPU (0) on, or all share NODE_CPUS. The generator gets GENERATOR_CPUS.
# The nodes use the ports from PORT (7400) to PORT + 15. The load lasts DURATION (150s).
# With SHARDED=1 the old release shards the cluster first.
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2")
shift 2
cores=${CORES:-4} first_cpu=${FIRST_CPU:-0} port=${PORT:-7400}
generator_cpus=${GENERATOR_CPUS:-$((first_cpu + 5 * cores))-$(($(nproc --all) - 2))}
dir=$(mktemp -d) markers=$(mktemp -d -p /dev/shm)
declare -A pids
trap 'kill -9 "${pids[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$dir" "$markers"' EXIT

addresses() { seq -s, -f '127.0.0.1:%g' $(($1 + 1)) $(($1 + 5)); }
clients=$(addresses "$port") peers=$(addresses $((port + 10)))

start() {
	local n=$1 binary=$2 cpu=$((first_cpu + ($1 - 1) * cores))
	taskset -c "${NODE_CPUS:-$cpu-$((cpu + cores - 1))}" "$binary" serve --dir "$dir/n$n" --name "n$n" --host "n$n" --marker-dir "$markers" \
		--listen "127.0.0.1:$((port + n))" --peer-listen "127.0.0.1:$((port + 10 + n))" --join "$peers" 2>>"$dir/n$n.log" &
	pids[$n]=$!
}

operator() { taskset -c "$generator_cpus" "$new" "$@" --addr "$clients"; }
say() { echo "at $(($(date +%s) - began)) s: $*"; }

restart() {
	say "n$1 goes to $(basename "$2")"
	kill "${pids[$1]}"
	wait "${pids[$1]}"
	start "$@"
	operator status --wait 2m >/dev/null
}

for n in 1 2 3 4 5; do start $n "$old"; done
"$old" init --addr "$clients" >/dev/null 2>&1
[ -z "${SHARDED:-}" ] || "$old" shard --addr "$clients" >/dev/null 2>&1
began=$(($(date +%s) + 20)) # by when the registers are loaded
operator bench --start-at "$began" --duration "${DURATION:-150s}" "$@" >"$dir/report" 2>"$dir/progress" &
pids[load]=$!
sleep $((began + 6 - $(date +%s)))

for n in 1 2 3 4 5; do restart $n "$new"; done
for binary in "$old" "$new"; do
	for n in $(seq "${BACK:-1}"); do restart "$n" "$binary"; done
done
say "finishing"
operator upgrade finish
operator status --wait 2m >/dev/null
say "finished"

kill -0 "${pids[load]}" || echo "the load ended before the upgrade did: raise DURATION"
wait "${pids[load]}" || { cat "$dir/progress" "$dir/report"; exit 1; }
cat "$dir/report"
