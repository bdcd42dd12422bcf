#!/bin/bash
# Expected to fail.
# A shift's 600 minutes are booked, and the clocks step back. It must not book 600 more. CONTROL=1 leaves the clocks alone.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/quota.sh"
BIN=$W/regrid; "$KNOWN/../../scripts/build-with-clock-faults.sh" "$BIN" || broken build
export CHAOS_CLOCK_FILE=$W/clock
build take; cluster 3
[ "$(await 5 1 EXISTS shift:17)" = :0 ] || broken EXISTS
end=$(millis 6)
take() { "$W/take" 127.0.0.1:$((P + 1)) shift:17 "$end" 600; }
take | grep '{Applied:true' || broken Take
[ -n "${CONTROL:-}" ] || printf -- -20 >"$W/clock"
sleep 8
got=$(take); echo "600 more in the same shift: $got"
[[ $got = "{Applied:true"* ]] && verdict 10; [[ $got = *Ended:true* ]] || broken "$got"; verdict 0
