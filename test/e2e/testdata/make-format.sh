#!/usr/bin/env bash
# Has a released build write the data directories and backups that formats_test.go opens.
#
#   make-format.sh BINARY FORMAT NODES OUT.tar.gz
#   make-format.sh BINARY FORMAT 1 OUT.jsonl.gz     (an export of the same keys)
#
# Format 1 is from commit 7b7b6a5, 2 from cc079a9, 3 from 8df9e75, 4 from 80ced39, 5 from ed15fc2, 6 from f835d525, 7 from 8cf0c54d, and 8 from 1646c02a.
# format-N.tar.gz has one node. cluster-N.tar.gz has three, in n1 to n3, of which n3 has missed the last writes.
# In format 5, those are sharded. backup-N.jsonl.gz is that release's export of one node. Needs redis-cli, and the ports 7411 to 7423.
set -euo pipefail
binary=$1 format=$2 nodes=$3 out=$4
# An import waits until its export is a quarter of the window old.
window=24h
[[ $out != *.jsonl.gz ]] || window=2m
dir=$(mktemp -d) markers=$(mktemp -d -p /dev/shm) pids=()
trap 'kill -9 "${pids[@]}" 2>/dev/null || true; rm -rf "$dir" "$markers"' EXIT

addresses() { seq -s, -f '127.0.0.1:%g' $(($1 + 1)) $(($1 + nodes)); }
for n in $(seq "$nodes"); do
	advertise=()
	[ "$nodes" != 1 ] || advertise=(--peer-advertise n1.invalid:1)
	"$binary" serve --dir "$dir/n$n" --name "n$n" --host "fixture$n" --marker-dir "$markers" --listen "127.0.0.1:741$n" \
		--peer-listen "127.0.0.1:742$n" --join "$(addresses 7420)" "${advertise[@]}" &
	pids+=($!)
done
"$binary" init --addr "$(addresses 7410)" --retry-window $window

ask() { redis-cli -e -p 7411 "$@"; }
century=3153600000000 micros=$(date +%s%6N) millis=$(date +%s%3N)
lane=lane:$micros uuid=$(printf '%012x' "$millis")
uuid=${uuid:0:8}-${uuid:8}-7000-8000-000000000001
for i in {1..200}; do ask SET "key:$i" "value:$i"; done >/dev/null
((nodes == 1 || format != 5)) || "$binary" shard --addr 127.0.0.1:7411
ask SET deleted x
ask SET expired x PX 1500
ask SET expiring x PX $century
ask LEASE.ACQUIRE lease holder $century
ask ONCE "$lane" INCRBY counter 5
printf '0123456789%.0s' {1..30000} | ask -x SET large
[ "$nodes" = 1 ] || { kill -9 "${pids[2]}" && sleep 2; }
ask DEL deleted
ask ONCE "$uuid" INCRBY counter 7
ask SET ids "$lane $uuid"
ask SETRANGE large 150000 patched
ask SET token "$(ask REG.GET lease | head -1)"

if ((format >= 5)); then
	crockford=0123456789ABCDEFGHJKMNPQRSTVWXYZ ulid=
	for ((shift = 45; shift >= 0; shift -= 5)); do ulid+=${crockford:millis >> shift & 31:1}; done
	ids=("${ulid}0000000000000001" "at@$micros" "ack~a@$micros" "ack~b:$micros")
	for i in {10..79}; do ids+=("${uuid%??}$i"); done # enough for packs of receipts
	for id in "${ids[@]}"; do ask ONCE "$id" INCR receipts; done >/dev/null
	ask SET receipts:ids "${ids[*]}"
	ask REG.RESOLVE receipts "closed@$micros" || true
	ask ONCE "ack~c@$micros" INCR fenced
	for _ in 1 2 3; do # Its lane moves on, so the next write trades that receipt for a fence.
		sleep 0.5
		for key in elsewhere key:{1..20}; do ask ONCE "ack~c@$(date +%s%6N)" SETNX "$key" x; done >/dev/null
	done
	ask INCR fenced
	ask ONCE "gone@$micros" DEL elsewhere
	ask SET micros "$micros"
	ask SET deadline x PXAT 4102444800000
	ask SET rewritten 1 PX $century && ask INCR rewritten
	token=$(ask LEASE.ACQUIRE renewed holder 60000 | sed -n 2p)
	ask LEASE.RENEW renewed "$token" $century
	ask SET renewed:token "$token"
	ask LEASE.RELEASE released "$(ask LEASE.ACQUIRE released holder $century | sed -n 2p)"
	printf 'abcdefgh%.0s' {1..131072} | ask -x SET largest
fi

if ((format >= 6)); then
	ask HSET hash a 1 b 2
	ask SADD set a b c
	ask ZADD ranks 1.5 a 2 b && ask PEXPIRE ranks $century
	for n in {0..19}; do seq -f '%0100g' $((n * 1000)) $((n * 1000 + 999)) | xargs redis-cli -e -p 7411 RPUSH long; done >/dev/null
	ask ONCE "pair@$micros" MSET '{t}a' 1 '{t}b' 2
	ask SET '{t}from' x PX $century && ask RENAME '{t}from' '{t}to'
	token=$(ask LEASE.ACQUIRE '{t}lease' holder $century | sed -n 2p)
	ask REG.SET '{t}bound' x BOUND '{t}lease' "$token"
	ask SET '{t}token' "$token"
	token=$(ask LEASE.ACQUIRE '{t}ended' holder $century | sed -n 2p)
	ask REG.SET '{t}unbound' x BOUND '{t}ended' "$token"
	ask LEASE.RELEASE '{t}ended' "$token"
fi

if ((format >= 7)); then
	ask INCREX period BYINT 3 PXAT 4102444800000
	ask INCREX period:over BYINT 3 PXAT $(($(date +%s%3N) + 500))
	ask ONCE "script@$micros" EVAL "redis.call('SET', KEYS[1], 'x') return redis.call('INCR', KEYS[2])" 2 '{s}a' '{s}b'
	sleep 1
	ask INCR period:over # It keeps the end that is over.
fi

sleep 2
if [[ $out == *.jsonl.gz ]]; then
	"$binary" export --addr 127.0.0.1:7411 | gzip -9n >"$out"
	exit
fi
kill -9 "${pids[@]}" 2>/dev/null || true
wait
root=$dir files=(n{1..3}/{data,identity})
[ "$nodes" != 1 ] || root=$dir/n1 files=(data identity)
tar -C "$root" --owner 0 --group 0 -c "${files[@]}" | gzip -9n >"$out"
