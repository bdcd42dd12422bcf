#!/bin/bash
# Expected to fail.
# A count ends, and is forgotten. The clocks then step back before its end. It must not start again. CONTROL=1 leaves the clocks alone.
. "$(dirname "$0")/../lib.sh"
BIN=$W/regrid; "$KNOWN/../../scripts/build-with-clock-faults.sh" "$BIN" || broken build
export CHAOS_CLOCK_FILE=$W/clock
for i in 1 2 3; do start n$i $i; done
ALL=$(list $P 1 2 3); found $ALL --retry-window 2s; healthy $ALL || broken "$(tail -1 "$W/status")"
end=$((EPOCHSECONDS + 3))
add() { ask 1 INCREX k BYINT 600 UBOUND 600 EXAT $end ENX; }
[[ $(add) = *600* ]] || broken "the count"
sleep 15; [ -n "${CONTROL:-}" ] || printf -- -60 >"$W/clock"; sleep 3
add; [ "$(ask 1 EXISTS k)" = :0 ]
