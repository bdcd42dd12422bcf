#!/usr/bin/env bash
# Checks redis-cli and redis-benchmark. run.sh starts the clusters and calls this.
set -euo pipefail

cli() { redis-cli -h 127.0.0.1 -p "$OPEN_PORT" "$@"; }
benchmark() { redis-benchmark -h 127.0.0.1 -p "$OPEN_PORT" -q "$@" 2>&1; }
lines() { grep -c "$@" || true; }

expect() {
	local want=$1 got
	shift
	got=$("$@" | xargs)
	if [ "$got" != "$want" ]; then
		printf 'FAIL: %s\n  got:  %s\n  want: %s\n' "$*" "$got" "$want"
		exit 1
	fi
}

redis-cli --version
expect OK cli FLUSHALL
expect OK cli SET greeting hello EX 100
expect hello cli -c GET greeting
expect hello cli -3 GET greeting
expect hello redis-cli -h 127.0.0.1 -p "$SECOND_PORT" GET greeting

id=cli:$(date +%s)000000
expect 5 cli ONCE "$id" INCRBY counter 5
expect 5 cli ONCE "$id" INCRBY counter 5

transaction() { printf 'MULTI\nINCR counter\nGET counter\nEXEC\n' | cli; }
expect "OK QUEUED QUEUED 6 6" transaction

mass_insert() { seq 20000 | sed 's/.*/SET bulk:& x/' | cli --pipe | tail -n 1; }
expect "errors: 0, replies: 20000" mass_insert
expect 20002 cli DBSIZE
distinct_keys() { cli --scan --pattern 'bulk:1*' | sort -u | lines .; }
expect 11111 distinct_keys
expect OK cli FLUSHALL
expect 0 cli DBSIZE

# Each finished test prints its rate once, and the counter shows that none was lost.
finished() { benchmark "$@" | tr '\r' '\n' | lines -e 'requests per second' -e WARNING -e Error; }
expect 5 finished -n 5000 -t ping,set,get,incr
expect 1 finished -n 8000 -t incr -P 16 -3
expect 13000 cli GET counter:__rand_int__
expect 3 finished -n 5000 -t set,get,incr -r 1000 --cluster

secure() { redis-cli -h 127.0.0.1 -p "$SECURE_PORT" --tls --cacert "$SECURE_CA" "$@"; }
expect "NOAUTH Authentication required." secure GET greeting
REDISCLI_AUTH=$SECURE_PASSWORD expect OK secure SET greeting hello
echo ok
