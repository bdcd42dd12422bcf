#!/usr/bin/env bash
# Tests each language side by side. First its stock Redis clients, with their default settings, against
# an open cluster and one with TLS and passwords. Then its package of clients/, installed as a user would:
# through the kills and freezes of rig/, and through the cases of clients/SPEC.md, which suite/ holds.
#
#   test/clients/run.sh [tools] [go] [java] [node] [python] [ruby] [php]    (default: all)
#
# Needs Go, Java 17, Maven, valkey-server, npm, micromamba, and Debian's ruby-activesupport, ruby-redis, php-cli, php-redis, php-symfony-lock, php-symfony-semaphore and php-illuminate-redis.
set -euo pipefail
cd "$(dirname "$0")"
source ../../.ci/retry.sh
source environment.sh

work=$(mktemp -d)
markers=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$work" "$markers"' EXIT

start_cluster() {
	local name=$1
	shift
	"$work/regrid" dev --nodes 3 --port 0 --dir "$own/$name" "$@" >"$own/$name.log" 2>&1 &
	clusters+=($!)
	until grep -qs '^ready' "$own/$name.log"; do
		kill -0 $! # fails if it has given up
		sleep 0.1
	done
}

# port_of NAME N prints the client port of a cluster's node number N.
port_of() { grep '^ready' "$own/$1.log" | cut -d, -f"$2" | cut -d: -f2; }

# with_clusters runs a command while both clusters are up.
with_clusters() (
	own=$(mktemp -d -p "$work") clusters=()
	trap 'status=$?; kill "${clusters[@]}"; wait; [ $status = 0 ] || find "$own" -name "*.log" -exec tail -n 10 {} +' EXIT
	start_cluster open -- --enable-flush --marker-dir "$markers"
	start_cluster secure --creds "$work/creds" -- --marker-dir "$markers"
	OPEN_PORT=$(port_of open 1) SECOND_PORT=$(port_of open 2) SECURE_PORT=$(port_of secure 1)
	export OPEN_PORT SECOND_PORT SECURE_PORT
	"$@"
)

# The cases mostly wait, so many run at once.
cases_on() { "$work/suite" -server "$work/$1" -test.run "^TestCases/.*/$2" -test.parallel 8 -marker-dir "$markers" "${@:3}"; }

# A package learns its commands from the nodes, which during an upgrade are of the previous release.
cases() {
	cases_on regrid . "$@"
	[ ! -x "$work/previous" ] || cases_on previous '^(lost-reply|reads-in-place|given-id-script|lost-guard|no-line|lease-renews)$' "$@"
}

# These turn on a library's inner methods, and so run on its oldest and newest versions too.
of_the_library='^(lost-reply|reads-in-place|several-keys|lost-guard|refused-watch|closed-under-way|duplicate|given-id-unconnected|new-password|reconnected-follower)$'

test_tools() { PATH=$tools/bin:$PATH with_clusters ./tools.sh; }

test_go() {
	cd go
	retry go mod download
	go vet ./...
	go build -o "$work/driver" ./driver
	with_clusters go test -count=1 . github.com/regrid/regrid/clients/go/regridredis
	cases
	cases_on regrid . -batches
	cases -driver "$work/driver $work/regrid" -clients go-redis,go-redis-cluster,agent
	cases_on regrid . -datagrams
	cases_on regrid . -datagrams -driver "$work/driver $work/regrid" -clients go-redis,go-redis-cluster,agent
	cases_on regrid 'guard|read-only|follower|pattern|pong|storm' -driver "$work/driver $work/regrid" -clients agent-resp2
}

maven() { retry mvn --batch-mode --quiet -Dstyle.color=never "$@"; }

# build_service builds the jar and the example as a user would, from the release archive.
build_service() (
	DIST=$work ../../scripts/release.sh "$(go env GOARCH)" >/dev/null
	mkdir "$work/release" && cd "$work/release"
	tar -xzf ../regrid-*.tar.gz --strip-components 1
	maven -f clients/java install
	maven -f examples/java compile dependency:copy-dependencies
)

test_java() {
	build_service
	maven -f java dependency:copy-dependencies -DoutputDirectory="$work/jars"
	cp "$work"/release/clients/java/target/*.jar "$work/jars"
	export CLASSPATH="$work/jars/*:$work/classes" REGRID=$work/release/regrid SERVICE=$work/release/examples/java/target
	mkdir "$work/classes"
	javac -proc:none -d "$work/classes" java/src/*.java
	with_clusters check_java
	java Faults
	java RedissonUses
	cases_on regrid '^(lease-[^i]|line-|grant-|join-|.*waiter|no-line|dead-returner|.*-wait$|wait-|unknown-(ran|never))' -driver "java Driver" -clients agent-java
}

check_java() {
	java Connections
	java Transactions
	java Outages
}

check_node() {
	node --test --test-reporter=spec --test-concurrency=1 ./*.test.js
	(cd versions/jest && node_modules/.bin/jest)
	cp ../../../examples/javascript/quota.js "$work/quota.mjs"
	ln -s "$PWD/node_modules" "$work"
	node "$work/quota.mjs" "127.0.0.1:$OPEN_PORT" | grep -x '90 minutes: refused, 540 used'
}

test_node() {
	# The package is built in a copy, since lint.sh may be installing into the original.
	tar -c -C ../../clients --exclude node_modules javascript | tar -x -C "$work"
	(cd "$work/javascript" && retry npm ci --silent && npm pack --silent --pack-destination "$work")
	cd node
	for folder in . versions/*; do (cd "$folder" && retry npm ci --silent); done
	npm install --silent --no-save --offline "$work"/regrid-redis-*.tgz
	with_clusters check_node
	cases -driver "node driver.js" -clients ioredis,ioredis-cluster,node-redis,node-redis-cluster
	cases -driver "node driver.js --plain" -clients ioredis,ioredis-cluster # single commands, in no pipeline
	cp driver.js versions/oldest/node_modules/driver.mjs
	cases_on regrid "$of_the_library" -driver "node versions/oldest/node_modules/driver.mjs" -clients ioredis,ioredis-cluster
}

check_python() {
	"$tools/bin/python" -B -m unittest discover python
	"$tools/bin/python" ../../examples/python/promo.py "127.0.0.1:$OPEN_PORT" | grep -x 'rider 4: sold out, count 3'
}

test_python() {
	"$tools/bin/python" -m pip install -q --root-user-action ignore --no-index --no-deps --no-build-isolation \
		--target "$work/python" ../../clients/python
	export PYTHONPATH=$work/python
	with_clusters check_python
	cases -driver "$tools/bin/python -B python/driver.py" -clients redis-py,redis-py-cluster,asyncio,asyncio-cluster
	for version in 5.0.2 8.2.1; do
		retry "$tools/bin/python" -m pip install -q --root-user-action ignore --no-deps --target "$work/redis-$version" "redis==$version"
		local lacks=^$
		[ $version != 5.0.2 ] || lacks='TestCases/cluster/(lost-guard|refused-watch)' # Its cluster clients have no transactions.
		PYTHONPATH=$work/redis-$version:$PYTHONPATH cases_on regrid "$of_the_library" -test.skip "$lacks" \
			-driver "$tools/bin/python -B python/driver.py" -clients redis-py,redis-py-cluster,asyncio,asyncio-cluster
	done
	retry "$tools/bin/python" -m pip install -q --root-user-action ignore --no-deps --target "$work/hiredis" hiredis==3.5.0
	export PYTHONPATH=$work/hiredis:$work/redis-8.2.1:$PYTHONPATH # redis-py takes hiredis wherever it finds it
	with_clusters "$tools/bin/python" -B -m unittest discover python -p test_channels.py
	cases_on regrid "$of_the_library|^(channel-.*|frozen-subscriber|pop-after-close)$" \
		-driver "$tools/bin/python -B python/driver.py" -clients redis-py,redis-py-cluster,asyncio,asyncio-cluster
}

test_ruby() { with_clusters ruby ruby/test_rails.rb; }

test_php() { with_clusters php php/libraries_test.php; }

[ $# -gt 0 ] || set -- tools go java node python ruby php
[[ $* != *tools* && $* != *python* ]] || install_tools
(cd ../.. && go build -o "$work/" ./cmd/regrid ./test/clients/rig && go test -c -o "$work/suite" ./test/clients/suite)
../../scripts/build-previous-release.sh "$work/previous" || [ $? = 3 ] # which says that the history is missing
"$work/regrid" creds --out "$work/creds" >/dev/null
SECURE_PASSWORD=$(cat "$work/creds/writer.password")
export RIG=$work/rig RIG_MARKERS=$markers SECURE_CREDS=$work/creds SECURE_CA=$work/creds/ca.pem SECURE_PASSWORD

declare -A running
for part in "$@"; do
	"test_$part" >"$work/$part.out" 2>&1 &
	running[$part]=$!
done
failed=()
for part in "$@"; do
	wait "${running[$part]}" || failed+=("$part")
	echo "-- $part"
	cat "$work/$part.out"
done
if [ ${#failed[@]} -gt 0 ]; then
	echo "-- failed: ${failed[*]}"
	exit 1
fi
echo "-- all clients passed, in $SECONDS s"
