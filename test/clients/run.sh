#!/usr/bin/env bash
# Tests stock Redis clients, with their default settings, against two clusters of
# three nodes: one open, and one with TLS and passwords.
#
#   test/clients/run.sh [tools] [go] [node] [python]      (default: all)
#
# Needs Go, npm and micromamba. Listens on loopback at PORT to PORT+5, and at the
# same ports plus 1000 and plus 2000.
set -euo pipefail
cd "$(dirname "$0")"

port=${PORT:-7392}
tools=${XDG_CACHE_HOME:-$HOME/.cache}/regrid-ci/redis-clients
work=$(mktemp -d)
clusters=()

finish() {
	local status=$?
	[ ${#clusters[@]} = 0 ] || kill "${clusters[@]}" || true
	wait
	[ $status = 0 ] || find "$work" -name "*.log" -exec tail -n 10 {} +
	rm -rf "$work"
}
trap finish EXIT

install_tools() {
	[ -x "$tools/bin/redis-cli" ] || micromamba create -q -y -p "$tools" -c conda-forge redis-server redis-py
}

start_cluster() {
	local name=$1
	shift
	"$work/regrid" dev --nodes 3 --dir "$work/$name" "$@" >"$work/$name.log" 2>&1 &
	clusters+=($!)
	until grep -qs '^ready' "$work/$name.log"; do
		kill -0 $! # fails if it has given up
		sleep 0.1
	done
}

test_tools() { install_tools && PATH=$tools/bin:$PATH ./tools.sh; }
test_go() { (cd go && go vet ./... && go test -count=1 ./...); }
test_node() { (cd node && npm ci --silent && node --test --test-reporter=spec); }
test_python() { install_tools && "$tools/bin/python" -B python/test_redis_py.py; }

(cd ../.. && go build -o "$work/regrid" ./cmd/regrid)
"$work/regrid" creds --out "$work/creds" >/dev/null
start_cluster open --port "$port" -- --enable-flush --marker-dir "$work"
start_cluster secure --port $((port + 3)) --creds "$work/creds" -- --marker-dir "$work"

export OPEN_PORT=$port SECURE_PORT=$((port + 3)) SECURE_CA=$work/creds/ca.pem
SECURE_PASSWORD=$(cat "$work/creds/writer.password")
export SECURE_PASSWORD

[ $# -gt 0 ] || set -- tools go node python
for suite in "$@"; do
	echo "-- $suite"
	"test_$suite"
done
echo "-- all stock clients passed"
