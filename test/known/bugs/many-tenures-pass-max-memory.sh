#!/bin/bash
# A race.
# All nodes restart 20 times, and in between about one key with an expiry is set in each slot. No node may pass --max-memory.
# With CONTROL=1 the keys have no expiry.
. "$(dirname "$0")/../lib.sh"
export GOMAXPROCS=2; FLAGS='--max-memory 128MiB'
expiry='EX 9000'; [ -z "${CONTROL:-}" ] || expiry=
cluster 3
for round in {1..20}; do
	seq -f "SET k$round.%.0f v $expiry" 11000 | pipe 1 >/dev/null
	for i in 1 2 3; do stop n$i KILL; done
	for i in 1 2 3; do start n$i $i; done
	for i in {1..20}; do await 10 1 GET "k$i" >/dev/null; done
done
healthy $ALL; keys=$(await 10 1 DBSIZE)
[[ $keys = :* ]] && ((${keys#:} > 180000)) || broken "DBSIZE gives $keys"
echo "${keys#:} keys; the peak is $(peak) MiB, of 128"; (($(peak) <= 128))
