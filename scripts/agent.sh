#!/usr/bin/env bash
# Measures `regrid agent` with redis-benchmark: what it adds to a lone call, and what one core of it carries.
#
#   scripts/agent.sh NODE_CPUS AGENT_CPU CLIENT_CPU [lone] [pipelined] [large]
#
# Three nodes keep their data in memory, so that no disk hides the agent's share. Each row is run three times, in turn with
# the same calls straight to the key's owner. $REGRID names a binary, and $AGENT another for the agent alone.
set -euo pipefail
cd "$(dirname "$0")/.."
nodes=$1 agent_cpu=$2 client_cpu=$3
shift 3
[ $# -gt 0 ] || set -- lone pipelined large

work=$(mktemp -d -p /dev/shm) started=()
trap 'kill "${started[@]}"; wait; rm -rf "$work"' EXIT
[ -n "${REGRID:-}" ] || go build -o "${REGRID:=$work/regrid}" ./cmd/regrid

# start NAME COMMAND... waits for its line "ready".
start() {
	"${@:2}" >"$work/$1.log" 2>&1 &
	started+=($!)
	until grep -qs ^ready "$work/$1.log"; do kill -0 $! && sleep 0.1; done
}
start nodes taskset -c "$nodes" "$REGRID" dev --nodes 3 --port 0 --dir "$work/data" -- --marker-dir "$work"
addr=$(grep ^ready "$work/nodes.log" | grep -o '127[0-9.:]*' | head -1)
start agent taskset -c "$agent_cpu" "${AGENT:-$REGRID}" agent --addr "$addr" --listen "unix:$work/socket"
agent=${started[1]}

ask() { redis-cli -p "${addr#*:}" "$@"; }
# The first node owns this key.
owned=$(ask CLUSTER NODES | awk '/myself/ { sub("-.*", "", $9); print $9 }')
for ((n = 0; ; n++)); do
	key=k$n
	[ "$(ask CLUSTER KEYSLOT "$key")" -lt "$owned" ] || [ "$(ask CLUSTER KEYSLOT "$key")" -gt $((owned + 2000)) ] || break
done

# bench FIELD ARGUMENTS... prints that field of redis-benchmark's table: 2 is the rate, and 5 the median wait in ms.
bench() { taskset -c "$client_cpu" redis-benchmark --csv "${@:2}" 2>/dev/null | tail -1 | awk -F '","' -v field="$1" '{ print $field }'; }
nanoseconds() { cat /proc/"$agent"/task/*/schedstat | awk '{ sum += $1 } END { printf "%.0f", sum }'; }

lone() {
	for size in 8 65536; do
		value=$(head -c $size /dev/zero | tr '\0' x)
		for command in "SET $key $value" "GET $key"; do
			for _ in 1 2 3; do
				read -ra words <<<"$command"
				direct=$(bench 5 -p "${addr#*:}" -c 1 -n 2000 "${words[@]}") before=$(nanoseconds)
				echo "lone ${words[0]} of $size bytes, median ms: $direct direct, $(bench 5 -s "$work/socket" -c 1 -n 2000 "${words[@]}") by the agent," \
					"which took $((($(nanoseconds) - before) / 2000000)) us of CPU"
			done
		done
	done
}

# carry NAME COMMANDS ARGUMENTS...
carry() {
	for _ in 1 2 3; do
		before=$(nanoseconds)
		rate=$(bench 2 -s "$work/socket" -n "$2" "${@:3}")
		echo "$1: ${rate%.*} a second, and $(($2 * 1000000000 / ($(nanoseconds) - before))) for each second of the agent's CPU"
	done
}

pipelined() {
	carry "INCR of 100,000 keys" 1024000 -c 32 -P 256 -r 100000 INCR n:__rand_int__
	carry "INCR of one key" 1024000 -c 32 -P 256 INCR hot
	[ "$(ask GET hot)" = $((3 * 1024000)) ]
}

large() {
	carry "SET of 64 KiB" 4000 -c 8 -P 4 -r 100 SET l:__rand_int__ "$(head -c 65536 /dev/zero | tr '\0' x)"
}

for row in "$@"; do "$row"; done
