#!/usr/bin/env bash
# Writes cmd/regrid/default.pgo, the profile by which Go inlines the paths of requests. It needs curl, six cores and two minutes.
# Run it before a release. A stale profile costs only speed; see journal/straight-path.md.
set -euo pipefail

port=${1:-7600}
root=$(cd "$(dirname "$0")/.." && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
go build -C "$root" -pgo=off -trimpath -o "$scratch" ./cmd/regrid
creds=$scratch/creds
"$scratch/regrid" creds --out "$creds" >/dev/null

# profile takes a number of seconds, a workload and its flags.
profile() {
	local seconds=$1 name=$2 bench node fetches=()
	shift
	"$scratch/regrid" bench "$@" --nodes 3 --no-pin --port "$port" --creds "$creds" --dir "$scratch" \
		--warmup 1s --duration "$((seconds + 2))s" >"$scratch/$name.log" 2>&1 &
	bench=$!
	until grep -qs 'warm-up' "$scratch/$name.log"; do
		kill -0 "$bench" 2>/dev/null || { cat "$scratch/$name.log" >&2 && exit 1; }
		sleep 0.2
	done
	for node in 0 1 2; do
		curl -fsS --cacert "$creds/ca.pem" -u "admin:$(<"$creds/admin.password")" -o "$scratch/$name-$node.pprof" \
			"https://127.0.0.1:$((port + 2000 + node))/debug/pprof/profile?seconds=$seconds" &
		fetches+=($!)
	done
	for fetch in "${fetches[@]}" "$bench"; do wait "$fetch"; done
}

profile 25 peak --no-fault --rate 70000 --registers 1000000 --conns 9000
profile 6 rush --rate 200000 --registers 1000000 --conns 48 --pipeline 256
profile 8 spread --registers 1000000 --conns 24 --pipeline 1024 --callers 8192
profile 4 transfers --conns 24 --pipeline 1024 --callers 8192
go tool pprof -proto -output "$root/cmd/regrid/default.pgo" "$scratch"/*.pprof
