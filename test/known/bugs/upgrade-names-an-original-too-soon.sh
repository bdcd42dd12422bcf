#!/bin/bash
# A race.
# All nodes run the new release, with no `upgrade finish`. n1 moves by cp -a. While n3 is down, the copy and n2 acknowledge writes, and go down. The old n1
# runs for a moment beside n3. After a power cut n1, n2 and n3 start, and lose power again during the takeovers. n1 and n3 come back, and plain `resume` is run.
# No disk is lost, damaged or put back. Refusing is fine. CONTROL=1 finishes the upgrade first. Needs root.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"
"$KNOWN/../../scripts/build-previous-release.sh" "$W/previous" 4 || broken build
NEW=$BIN; BIN=$W/previous; cluster 3; BIN=$NEW; K=8000
for i in 1 2 3; do stop n$i KILL; start n$i $i; done; healthy $ALL
[ -z "${CONTROL:-}" ] || "$BIN" upgrade finish --addr $ALL >/dev/null || broken finish
fill() { local n; for n in 1 2 3 4 5; do [ "$(seq -f "SET k%g $1" $K | pipe 2 | grep -c OK)" -gt $K ] && return; done; broken "SET $1"; }
olds() { local j readers=(); for j in {0..15}; do seq -f 'GET k%g' $((j * K / 16 + 1)) $(((j + 1) * K / 16)) | pipe $1 >"$W/got$j" & readers+=($!); done; wait "${readers[@]}"; cat "$W"/got* | grep -c '^old'; }
fill old; stop n1; cp -a "$W/n1" "$W/n1-twin"; start n1-twin 4; sleep 2; healthy "$(list $P 2 3 4)" || broken "$(tail -1 "$W/status")"; sleep 2
stop n3; fill acknowledged; crash n2 n1-twin; start n3 3; start n1 1; sleep 2; crash n1 n3; boot n1 n2 n3
for i in 1 2 3; do launch n$i $i; done; for n in {1..500}; do [ "$(ask 2 GET k1)" = acknowledged ] && break; sleep 0.01; done
sleep ${DELAY:-0.1}; crash n1 n2 n3; boot n1 n2 n3; start n1 1; start n3 3; sleep 3
timeout 25 "$BIN" resume --addr "$(list $P 3)" 2>&1 | head -2 | cut -c1-200
start n2 2; PATIENCE=1 healthy $ALL || grep -E "^Slots|^Problem" "$W/status" | cut -c1-200; olds 2 >"$W/lost"; echo "with n2 back, $(cat "$W/lost") of $K keys are old, and $(cat "$W"/got* | grep -c '^ack') right; $(tail -1 "$W/status")"
[ "$(cat "$W/lost")" = 0 ]
