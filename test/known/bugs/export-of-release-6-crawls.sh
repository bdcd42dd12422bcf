#!/bin/bash
# A race.
# One key is exported from nodes of release 6, which must take under 20 s. CONTROL=1 exports with that release's program.
. "$(dirname "$0")/../lib.sh"
previous 6; NEW=$BIN OLD=$W/release6
BIN=$OLD; cluster 3; ((${CONTROL:-0})) || BIN=$NEW
ask 1 SET k v; began=$SECONDS
timeout 22 "$BIN" export --addr $ALL "$W/backup" 2>&1 | tail -2; echo "$((SECONDS - began)) s"
((SECONDS - began > 20)) && exit 1
[ -s "$W/backup" ] || broken export
