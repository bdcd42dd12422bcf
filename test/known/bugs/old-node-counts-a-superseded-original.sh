#!/bin/bash
# Expected to fail.
# In an upgrade, n1 moves by a copy, which saves a write with n2. Both die, and the original starts beside n3. Those two run release 4.
# A plain resume through n3 must not serve the old value. CONTROL=1 upgrades the original.
. "$(dirname "$0")/../lib.sh"
export GOMAXPROCS=2; PATIENCE=2; NEW=$BIN; OLD=$W/previous
"$KNOWN/../../scripts/build-previous-release.sh" "$OLD" 4 || broken build
BIN=$OLD; cluster 3; BIN=$NEW; ORIGINAL=$OLD; [ -z "${CONTROL:-}" ] || ORIGINAL=$NEW
for i in ${CONTROL:+1} 2; do stop n$i; start n$i $i; healthy $ALL || broken upgrade; done
[ "$(await 30 1 SET k old)" = +OK ] || broken SET
stop n1; cp -a "$W/n1" "$W/n1-twin"; start n1-twin 4; sleep 2; healthy "$(list $P 2 3 4)" || broken move
stop n3; [ "$(await 30 2 SET k acknowledged)" = +OK ] || broken SET
stop n2 KILL; stop n1-twin KILL; BIN=$OLD start n3 3; BIN=$ORIGINAL start n1 1; sleep 6
timeout 30 "$BIN" resume --addr "$(list $P 3)" >/dev/null 2>&1
got=$(await 10 3 GET k); echo "after resume, GET k: ${got:0:40}"; [ "$got" != old ]
