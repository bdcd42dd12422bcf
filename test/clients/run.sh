#!/usr/bin/env bash
# Tests stock Redis clients, with their default settings, against two clusters of
# three nodes: one open, and one with TLS and passwords. Then it installs the packages
# of clients/ as a user would, and tests them through the faults that rig/ causes.
#
#   test/clients/run.sh [tools] [go] [node] [python]      (default: all)
#
# Needs Go, npm and micromamba.
set -euo pipefail
cd "$(dirname "$0")"
source ../../.ci/retry.sh
source environment.sh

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

test_node() (
	cd ../../clients/javascript
	retry npm ci --silent
	npm pack --silent --pack-destination "$work"
	cd ../../test/clients/node
	retry npm ci --silent
	npm install --silent --no-save --offline "$work"/regrid-redis-*.tgz
	node --test --test-reporter=spec --test-concurrency=1 ./*.test.js
	cp ../../../examples/javascript/quota.js "$work/quota.mjs"
	ln -s "$PWD/node_modules" "$work"
	node "$work/quota.mjs" "127.0.0.1:$OPEN_PORT" | grep -x '90 minutes: refused, 540 used'
)

test_python() {
	install_tools
	"$tools/bin/python" -m pip install -q --root-user-action ignore --no-index --no-deps --no-build-isolation \
		--target "$work/python" ../../clients/python
	PYTHONPATH=$work/python "$tools/bin/python" -B -m unittest discover python
	PYTHONPATH=$work/python "$tools/bin/python" ../../examples/python/promo.py "127.0.0.1:$OPEN_PORT" | grep -x 'rider 4: sold out, count 3'
}

(cd ../.. && go build -o "$work/" ./cmd/regrid ./test/clients/rig)
"$work/regrid" creds --out "$work/creds" >/dev/null
start_cluster open -- --enable-flush --marker-dir "$markers"
start_cluster secure --creds "$work/creds" -- --marker-dir "$markers"

OPEN_PORT=$(port_of open 1) SECOND_PORT=$(port_of open 2) SECURE_PORT=$(port_of secure 1)
SECURE_CA=$work/creds/ca.pem SECURE_PASSWORD=$(cat "$work/creds/writer.password")
export RIG=$work/rig RIG_MARKERS=$markers SECURE_CREDS=$work/creds
export OPEN_PORT SECOND_PORT SECURE_PORT SECURE_CA SECURE_PASSWORD

[ $# -gt 0 ] || set -- tools go node python
for suite in "$@"; do
	echo "-- $suite"
	"test_$suite"
done
echo "-- all stock clients passed"
