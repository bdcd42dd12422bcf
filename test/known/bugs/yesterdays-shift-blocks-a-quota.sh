#!/bin/bash
# Expected to fail.
# A shift has ended when the power fails. A day later, by the nodes' clocks, two of three are back. A Take of the next shift must work.
# Needs root. CONTROL=1 has the outage last an hour.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/machines.sh"; . "$KNOWN/quota.sh"
BIN=$W/regrid; "$KNOWN/../../scripts/build-with-clock-faults.sh" "$BIN" || broken build
export CHAOS_CLOCK_FILE=$W/clock
build take; cluster 3
take() { "$W/take" 127.0.0.1:$((P + 1)) shift:17 "$(millis $1)" 30; }
take 2 | grep '{Applied:true' || broken Take
must :0 1 EXISTS shift:17; sleep 0.5; crash n1 n2 n3; boot n1 n2 n3
away=$((${CONTROL:-0} ? 3600 : 90000)); printf $away >"$W/clock"; start n1 1; start n2 2
sleep 2; "$BIN" resume --addr "$(list $P 1 2)" >/dev/null || broken resume
must :0 1 EXISTS shift:17
got=$(take $((away + 28800))); echo "the next shift: $got"
[[ $got = "{Applied:true"* ]] && verdict 0; [[ $got = *countdown* ]] || broken "$got"; verdict 10
