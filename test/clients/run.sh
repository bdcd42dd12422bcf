#!/usr/bin/env bash
# Tests stock Redis clients, with their default settings, against two clusters of
# three nodes: one open, and one with TLS and passwords.
#
#   test/clients/run.sh [tools] [go] [node] [python]      (default: all)
#
# Needs Go, npm and micromamba.
set -euo pipefail
cd "$(dirname "$0")"
source ../../.ci/retry.sh

tools=${XDG_CACHE_HOME:-$HOME/.cache}/regrid-ci/redis-clients
work=$(mktemp -d)
markers=$(mktemp -d -p /dev/shm)
clusters=()

finish() {
	local status=$?
	[ ${#clusters[@]} = 0 ] || kill "${clusters[@]}" || true
	wait
	[ $status = 0 ] || find "$work" -name "*.log" -exec tail -n 10 {} +
	rm -rf "$work" "$markers"
}
trap finish EXIT

install_tools() {
	[ -x "$tools/bin/redis-cli" ] || retry conda_environment "$tools" redis-server=8.8 redis-py=7.4
}

start_cluster() {
	local name=$1
	shift
	"$work/regrid" dev --nodes 3 --port 0 --dir "$work/$name" "$@" >"$work/$name.log" 2>&1 &
	clusters+=($!)
	until grep -qs '^ready' "$work/$name.log"; do
		kill -0 $! # fails if it has given up
		sleep 0.1
	done
}

# port_of NAME N prints the client port of a cluster's node number N.
port_of() { grep '^ready' "$work/$1.log" | cut -d, -f"$2" | cut -d: -f2; }

test_tools() { install_tools && PATH=$tools/bin:$PATH ./tools.sh; }
test_go() { (cd go && retry go mod download && go vet ./... && go test -count=1 ./...); }
test_node() { (cd node && retry npm ci --silent && node --test --test-reporter=spec); }
test_python() { install_tools && "$tools/bin/python" -B python/test_redis_py.py; }

(cd ../.. && go build -o "$work/regrid" ./cmd/regrid)
"$work/regrid" creds --out "$work/creds" >/dev/null
start_cluster open -- --enable-flush --marker-dir "$markers"
start_cluster secure --creds "$work/creds" -- --marker-dir "$markers"

OPEN_PORT=$(port_of open 1) SECOND_PORT=$(port_of open 2) SECURE_PORT=$(port_of secure 1)
SECURE_CA=$work/creds/ca.pem SECURE_PASSWORD=$(cat "$work/creds/writer.password")
export OPEN_PORT SECOND_PORT SECURE_PORT SECURE_CA SECURE_PASSWORD

[ $# -gt 0 ] || set -- tools go node python
for suite in "$@"; do
	echo "-- $suite"
	"test_$suite"
done
echo "-- all stock clients passed"
