#!/bin/bash
# A race.
# A shift's 600 minutes are booked, PEXPIREAT extends it, and the clocks step back. It must not book 600 more. CONTROL=1 gives it its last end from the start.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/quota.sh"
BIN=$W/regrid; "$KNOWN/../../scripts/build-with-clock-faults.sh" "$BIN" || broken build
export CHAOS_CLOCK_FILE=$W/clock
build take; cluster 3
take() { "$W/take" 127.0.0.1:$((P + 1)) shift:17 "$1" 600; }
end=$(millis 5); first=$(millis 3); [ -z "${CONTROL:-}" ] || first=$end
take $first | grep '{Applied:true' || broken Take
[ "$(ask 1 PEXPIREAT shift:17 $end)" = :1 ] || broken PEXPIREAT
printf -- -5 >"$W/clock"; sleep 6
got=$(take $end); echo "600 more in the same shift: $got"
[[ $got = "{Applied:true"* ]] && verdict 10; [[ $got = *Ended:true* ]] || broken "$got"; verdict 0
