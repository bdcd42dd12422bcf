#!/usr/bin/env bash
# Has a released build write the data directory that formats_test.go opens.
#
#   make-format.sh BINARY PORT OUT.tar.gz
#
# format-1.tar.gz is from commit 7b7b6a5, format-2.tar.gz from cc079a9, format-3.tar.gz from 8df9e75,
# and format-4.tar.gz from 80ced39.
# Needs redis-cli.
set -euo pipefail
binary=$1 port=$2 out=$3
dir=$(mktemp -d) markers=$(mktemp -d -p /dev/shm)
"$binary" serve --dir "$dir" --name n1 --host fixture --marker-dir "$markers" --listen "127.0.0.1:$port" \
	--peer-listen "127.0.0.1:$((port + 1))" --join "127.0.0.1:$((port + 1))" --peer-advertise n1.invalid:1 &
node=$!
trap 'kill -9 $node 2>/dev/null || true; rm -rf "$dir" "$markers"' EXIT
"$binary" init --addr "127.0.0.1:$port" --retry-window 24h

ask() { redis-cli -e -p "$port" "$@"; }
century=3153600000000 lane=lane:$(date +%s%6N) uuid=$(printf '%012x' "$(date +%s%3N)")
uuid=${uuid:0:8}-${uuid:8}-7000-8000-000000000001
for i in {1..200}; do ask SET "key:$i" "value:$i"; done >/dev/null
ask SET deleted x && ask DEL deleted
ask SET expired x PX 1500
ask SET expiring x PX $century
ask LEASE.ACQUIRE lease holder $century
ask ONCE "$lane" INCRBY counter 5
ask ONCE "$uuid" INCRBY counter 7
ask SET ids "$lane $uuid"
printf '0123456789%.0s' {1..30000} | ask -x SET large
ask SETRANGE large 150000 patched
ask SET token "$(ask REG.GET lease | head -1)"
sleep 2
kill -9 $node
wait $node || true
tar -C "$dir" --owner 0 --group 0 -c data identity | gzip -9n >"$out"
