#!/bin/bash
# Expected to fail.
# Two counts are full, the clocks step back, and both expire by their countdowns. Neither may start again: one for a caller that names its end
# from before an extension, and the other, which has a fraction, under its own end. CONTROL=1 leaves the clocks alone.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/quota.sh"
BIN=$W/regrid; "$KNOWN/../../scripts/build-with-clock-faults.sh" "$BIN" || broken build
export CHAOS_CLOCK_FILE=$W/clock
build take; cluster 3
first=$(millis 5); end=$(millis 6)
take() { "$W/take" 127.0.0.1:$((P + 1)) shift:17 "$first" 600; }
add() { ask 1 INCREX hours BYFLOAT 9.5 UBOUND 10 PXAT "$end" ENX; }
take | grep '{Applied:true' || broken Take
[[ $(ask 1 PEXPIREAT shift:17 "$end") = :1 && $(add) = *9.5* ]] || broken "the counts"
[ -n "${CONTROL:-}" ] || printf -- -60 >"$W/clock"; sleep 10
got=$(take); add >/dev/null; hours=$(ask 1 GET hours); echo "600 more: $got; the other count: $hours"
[[ $got = "{Applied:true"* || $hours = 9.5 ]] && verdict 10; verdict 0
