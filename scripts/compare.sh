#!/usr/bin/env bash
# Runs regrid, Valkey and etcd through the same workloads, one at a time, each on
# a fresh cluster of five durable replicas. docs/testing.md describes the set-up.
set -euo pipefail

usage() {
	cat >&2 <<-EOF
		usage: scripts/compare.sh [-s SYSTEMS] [-w WORKLOADS] [-r RUNS] [-d SECONDS] [-c CORES] [-n SHARDS] [-p PORT] [-o DIR] [-t]
		  -s  any of regrid,valkey,sharded,etcd (default: all). Valkey needs valkey-server and valkey-cli on PATH.
		      sharded is Valkey too, and runs only pipelined, rush, large-reads and the spread ones
		  -w  any of hot,spread,pipelined,unpipelined,single (the default), and hash-hot,hash-spread,window-hot,window-spread,transfers-hot,transfers-spread.
		      rush searches on 40,000 connections, and large-reads reads 256 KB values. Neither runs on etcd
		  -r  runs of each (default 3)
		  -d  measured seconds at each rate (default 3)
		  -c  cores a node (default 2); the generator gets the next ten. 0 pins nothing
		  -n  shards of the sharded Valkey (default 15)
		  -p  first of the loopback ports (default 7600): 15, or five a shard; regrid also uses five 1000 and 2000 higher
		  -o  directory for the results (default: a new one). Results already there stay in the table
		  -t  give regrid and Valkey TLS and a password, for clients and replicas
	EOF
	exit 2
}

die() {
	echo "compare.sh: $*" >&2
	exit 1
}

systems=regrid,valkey,sharded,etcd workloads=hot,spread,pipelined,unpipelined,single
runs=3 seconds=3 cores=2 shards=15 port=7600 out='' secured=false
while getopts s:w:r:d:c:n:p:o:th option; do
	case $option in
	s) systems=$OPTARG ;;
	w) workloads=$OPTARG ;;
	r) runs=$OPTARG ;;
	d) seconds=$OPTARG ;;
	c) cores=$OPTARG ;;
	n) shards=$OPTARG ;;
	p) port=$OPTARG ;;
	o) out=$OPTARG ;;
	t) secured=true ;;
	*) usage ;;
	esac
done
[[ ,$systems =~ ^(,(regrid|valkey|sharded|etcd))+$ && ,$workloads =~ ^(,((hash-|window-|transfers-)?(hot|spread)|pipelined|unpipelined|single|rush|large-reads))+$ ]] || usage
[[ $runs,$seconds,$cores,$port,$shards =~ ^[0-9]+(,[0-9]+){4}$ && $shards -gt 0 && $OPTIND -gt $# ]] || usage
[[ ! $systems =~ valkey|sharded ]] || hash valkey-server valkey-cli || die "install Valkey, or leave it out with -s"

readonly nodes=5 generator_cores=10
cpus=()
for range in $(awk '/^Cpus_allowed_list/ { gsub(",", " ", $2); print $2 }' /proc/self/status); do
	mapfile -t -O "${#cpus[@]}" cpus < <(seq "${range%-*}" "${range#*-}")
done
((nodes * cores < ${#cpus[@]})) || die "$nodes nodes with $cores cores each need more than ${#cpus[@]} cores; try -c 0"

# cpu_list FIRST COUNT prints those cores for taskset, or all if nothing is pinned.
cpu_list() {
	local IFS=,
	if ((cores)); then echo "${cpus[*]:$1:$2}"; else echo "${cpus[*]}"; fi
}
generator_cpus=$(cpu_list $((nodes * cores)) $generator_cores)

root=$(cd "$(dirname "$0")/.." && pwd)
out=${out:-$(mktemp -d -t compare-XXXXXX)}
scratch=$(mktemp -d)
mkdir -p "$out"
servers=() helpers=() addrs=''
creds=$scratch/creds

stop_cluster() {
	if ((${#servers[@]})); then
		kill -9 "${servers[@]}" "${helpers[@]}" 2>/dev/null || true
		wait "${servers[@]}" "${helpers[@]}" 2>/dev/null || true
	fi
	servers=() helpers=()
	rm -rf "$scratch/data"
}
trap 'stop_cluster; rm -rf "$scratch"' EXIT

# start_node INDEX COMMAND... runs a server on the cores of machine INDEX modulo five.
start_node() {
	mkdir -p "$scratch/data/$1"
	taskset -c "$(cpu_list $(($1 % nodes * cores)) "$cores")" "${@:2}" >"$out/node$1.log" 2>&1 &
	servers+=($!)
}

await() {
	for _ in $(seq 300); do
		"$@" 2>/dev/null && return
		sleep 0.1
	done
	die "the cluster did not start; its logs are in $out"
}

listens() { : <>"/dev/tcp/127.0.0.1/$1"; }
cli() {
	if $secured; then valkey-cli --tls --cacert "$creds/ca.pem" --no-auth-warning -a "$(<"$creds/admin.password")" "$@"; else valkey-cli "$@"; fi
}
replicated() { [[ $(cli -p "$1" info replication | grep -c state=online) -eq $((nodes - 1)) ]]; }
# A replica is online before its own append-only file is in place.
synced() { [[ $(printf 'SET ready 1\nWAITAOF 1 4 100\n' | cli -p "$1" | tail -n 1) -eq $((nodes - 1)) ]]; }

# start_shards COUNT gives each machine one server of each shard. The machines take turns to have the primary.
start_shards() {
	local shard copy index role listening primary primaries=()
	for ((shard = 0; shard < $1; shard++)); do
		role=()
		for ((copy = 0; copy < nodes; copy++)); do
			index=$((shard * nodes + (shard + copy) % nodes))
			! listens $((port + index)) 2>/dev/null || die "port $((port + index)) is in use; choose others with -p"
			listening=(--port $((port + index)))
			! $secured || listening=(--port 0 --tls-port $((port + index)) --tls-cert-file "$creds/node.pem" --tls-key-file "$creds/node.key"
				--tls-ca-cert-file "$creds/ca.pem" --tls-auth-clients no --tls-replication yes
				--requirepass "$(<"$creds/admin.password")" --primaryauth "$(<"$creds/admin.password")")
			# A replica that falls behind must not be dropped, and a short run must not end in a rewrite of the log.
			start_node $index valkey-server --bind 127.0.0.1 "${listening[@]}" --dir "$scratch/data/$index" --save '' \
				--appendonly yes --appendfsync always --hz 500 --repl-diskless-sync-delay 0 \
				--client-output-buffer-limit 'replica 2gb 0 0' --auto-aof-rewrite-min-size 1gb "${role[@]}"
			if ((copy == 0)); then
				primaries+=($((port + index)))
				role=(--replicaof 127.0.0.1 $((port + index)))
				await listens $((port + index))
			fi
		done
	done
	addrs=
	for primary in "${primaries[@]}"; do
		await replicated "$primary"
		await synced "$primary"
		addrs+=${addrs:+,}127.0.0.1:$primary
	done
}

start_valkey() { start_shards 1; }
start_sharded() { start_shards "$shards"; }

start_etcd() {
	local i members='' endpoints=()
	for ((i = 0; i < nodes; i++)); do
		members+=,n$i=http://127.0.0.1:$((port + 10 + i))
		endpoints+=("http://127.0.0.1:$((port + 1 + i))")
	done
	for ((i = 0; i < nodes; i++)); do
		local peer=http://127.0.0.1:$((port + 10 + i))
		start_node $i "$scratch/etcd" --name n$i --data-dir "$scratch/data/$i" --log-level error \
			--listen-client-urls "${endpoints[i]}" --advertise-client-urls "${endpoints[i]}" \
			--listen-peer-urls "$peer" --initial-advertise-peer-urls "$peer" --initial-cluster "${members#,}"
	done
	taskset -c "$generator_cpus" "$scratch/etcdbridge" "127.0.0.1:$port" "${endpoints[@]}" >"$out/bridge.log" 2>&1 &
	helpers+=($!)
	await listens "$port"
	addrs=127.0.0.1:$port
}

# load SYSTEM WORKLOAD prints the generator's flags. A search's rate is only where
# it starts. The etcd bridge needs a connection for each caller, and pipelines them all.
load() {
	local search='--search 10ms --timeout 2s --rate'
	case $1,$2 in
	*,transfers-spread) load "$1" window-spread | sed s/window-spread/transfers/ ;;
	etcd,hot) echo hot --callers 1024 --conns 1024 --pipeline 1 --timeout 2s ;;
	*,*hot) echo "$2" --callers 1024 --conns 64 --pipeline 256 ;;
	etcd,spread) echo spread --callers 2048 --conns 2048 --pipeline 1 ;;
	valkey,*spread) echo "$2" --callers 16384 --conns 64 --pipeline 512 ;;
	sharded,*spread) echo "$2" --callers $((4096 * shards)) --conns $((10 * shards)) --pipeline 4096 ;;
	regrid,window-spread) echo "$2" --callers 12288 --conns 64 --pipeline 1024 ;; # more would wait long enough to hedge
	regrid,*spread) echo "$2" --callers 32768 --conns 64 --pipeline 1024 ;;
	etcd,*pipelined) echo counters --conns 4000 --pipeline 1 "$search" 2000 ;;
	valkey,pipelined) echo counters --conns 64 --pipeline 1024 --gather 1ms "$search" 200000 ;;
	sharded,pipelined) echo counters --conns $((10 * shards)) --pipeline 1024 --gather 1ms "$search" 400000 ;;
	regrid,pipelined) echo counters --conns 64 --pipeline 1024 --gather 1ms "$search" 1500000 ;;
	valkey,unpipelined) echo counters --conns 4000 --pipeline 1 "$search" 20000 ;;
	regrid,unpipelined) echo counters --transport tcp --conns 4000 --pipeline 1 "$search" 160000 ;;
	regrid,rush) echo counters "$search" 300000 ;;
	*,rush) echo counters --conns 40000 "$search" 100000 ;;
	*,large-reads) echo rewrite --writes 0 --value-size 262144 --workers 10 --callers 128 --conns 150 --pipeline 16 ;;
	*,single) echo single ;;
	esac
}

# measure SYSTEM WORKLOAD prints one run's JSON.
measure() {
	local flags on=$generator_cpus
	read -ra flags <<<"$(load "$1" "$2") --json --warmup 1s --duration ${seconds}s"
	[[ $2 != *pipelined ]] || flags+=(--registers 2000000)
	! $secured || [[ $1 == etcd ]] || flags+=(--creds "$creds")
	if [[ $1 == regrid ]]; then
		on=$(cpu_list 0 $((nodes * cores + generator_cores)))
		flags+=(--nodes "$nodes" --cores-per-node "$cores" --dir "$scratch" --port "$port")
	else
		! listens "$port" 2>/dev/null || die "port $port is in use; choose another with -p"
		"start_$1"
		flags+=(--system "${1/sharded/valkey}" --addr "$addrs" --pids "$(tr ' ' , <<<"${servers[*]}")")
	fi
	# Loading two million keys into etcd would take longer than all its runs.
	[[ $1 != etcd ]] || flags+=(--no-preload)
	taskset -c "$on" "$scratch/regrid" bench "${flags[@]}" 2>>"$out/progress.log" || die "$1 failed $2: $(tail -n 3 "$out/progress.log")"
	stop_cluster
}

echo "building; results go to $out" >&2
if [[ -n ${REGRID:-} ]]; then cp "$REGRID" "$scratch/regrid"; else go build -C "$root" -o "$scratch" ./cmd/regrid; fi
! $secured || "$scratch/regrid" creds --out "$creds" >/dev/null
go build -C "$root/scripts/peers" -o "$scratch" ./figures
[[ $systems != *etcd* ]] || go build -C "$root/scripts/peers" -o "$scratch" ./etcd ./etcdbridge

# The systems take turns, so that a slow spell of the machine does not hit only one.
for run in $(seq "$runs"); do
	for workload in ${workloads//,/ }; do
		for system in ${systems//,/ }; do
			[[ $system != sharded || $workload =~ spread$|^(pipelined|rush|large-reads)$ ]] || continue
			[[ $system != etcd || ! $workload =~ -|rush ]] || continue
			echo "run $run of $runs: $workload on $system" >&2
			measure "$system" "$workload" >"$scratch/result"
			mv "$scratch/result" "$out/$workload.$system.$run.json"
		done
	done
done

for workload in pipelined unpipelined; do
	if compgen -G "$out/$workload.*.json" >/dev/null; then
		"$scratch/figures" load "$out/$workload".*.json >"$out/$workload.svg"
	fi
done
"$scratch/figures" table "$out"/*.json | tee "$out/table.md"
