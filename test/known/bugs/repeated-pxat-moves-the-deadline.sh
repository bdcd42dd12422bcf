#!/bin/bash
# Expected to fail.
# All wall clocks step back by one second, as at a leap second, in the middle of a shift. CONTROL=1 leaves them alone. Uses the project's build with clock faults.
. "$(dirname "$0")/../lib.sh"; clock_faults; export GOMAXPROCS=2
printf 0 >"$W/clock"; CHAOS_CLOCK_FILE=$W/clock cluster 3
end=$(((EPOCHSECONDS + 3600) * 1000)); ask 1 SET k a PXAT $end
[ -n "${CONTROL:-}" ] || printf -- -1 >"$W/clock"; sleep 2
ask 1 SET k b PXAT $end; got=$(ask 1 PEXPIRETIME k); echo "PXAT $end, PEXPIRETIME $got"; [ $got = :$end ]
