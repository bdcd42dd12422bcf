#!/bin/bash
# Expected to fail.
# HSET with a field that has no value must fail alone in a transaction, and be caught by pcall, as in Redis. CONTROL=1 has another bad argument.
. "$(dirname "$0")/../lib.sh"
cluster 3
call="'HSET', KEYS[1], 'a', 1, 'b'"; [ -z "${CONTROL:-}" ] || call="'HINCRBY', KEYS[1], 'a', 'b'"
[ "$(await 5 1 EXISTS k)" = :0 ] || broken EXISTS
got=$(ask 1 EVAL "\"return redis.pcall($call).err and 'caught'\"" 1 k); echo "the script: $got"
step="HSET k a 1 b"; [ -z "${CONTROL:-}" ] || step="HINCRBY k a b"
echo "a transaction: $(printf 'MULTI\r\nHSET k x 1\r\n%s\r\nEXEC\r\n' "$step" | pipe 1 | tr -d '\r' | paste -sd' ')"
[[ $got = caught && $(ask 1 HGET k x) = 1 ]] && verdict 0; verdict 10
