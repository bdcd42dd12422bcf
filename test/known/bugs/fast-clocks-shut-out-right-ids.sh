#!/bin/bash
# Expected to fail.
# All clocks are an hour fast while a key is written under ids. Once they are right again, a right id on that key must run. CONTROL=1 leaves them right.
. "$(dirname "$0")/../lib.sh"
BIN=$W/regrid; "$KNOWN/../../scripts/build-with-clock-faults.sh" "$BIN" || broken build
export CHAOS_CLOCK_FILE=$W/clock; fast=$((${CONTROL:-0} ? 0 : 3600)); printf $fast >"$W/clock"
micros() { echo $((${EPOCHREALTIME/./} + $1 * 1000000)); }
for i in 1 2 3; do start n$i $i; done
ALL=$(list $P 1 2 3); found $ALL --retry-window 2s; healthy $ALL || broken "$(tail -1 "$W/status")"
for n in {1..8}; do await 2 1 ONCE "fast$n@$(micros $fast)" INCR k; sleep 1; done | grep -c '^:' || broken "no fast id ran"
printf 0 >"$W/clock"; sleep 3
for n in {1..5}; do reply=$(ask 1 ONCE "right$n@$(micros 0)" INCR k); [[ $reply = :* ]] && exit 0; sleep 1; done
grep IDEXPIRED <<<"$reply" || broken "$reply"
exit 1
