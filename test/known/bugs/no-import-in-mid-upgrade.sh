#!/bin/bash
# Expected to fail.
# Nodes are upgraded from release 6, with no finish. This release's import refuses. That of release 6 must then restore a backup with a lease, and not
# stop half-way. CONTROL=1 leaves the nodes on release 6.
. "$(dirname "$0")/../lib.sh"
previous 6; NEW=$BIN OLD=$W/release6
BIN=$OLD; cluster 3
ask 1 SET k a; ask 1 LEASE.ACQUIRE lease north 600000; "$OLD" export --addr $ALL "$W/backup" 2>/dev/null || broken export
before=$(ask 1 REG.SET k b)
for i in 1 2 3; do stop n$i KILL; rm -rf "$W/n$i" "$M/n$i"; done
for i in 1 2 3; do start n$i $i; done; found $ALL; healthy $ALL || broken status
((${CONTROL:-0})) || { BIN=$NEW; for i in 1 2 3; do stop n$i; start n$i $i; healthy $ALL || broken status; done; "$NEW" import --addr $ALL "$W/backup"; }
"$OLD" import --addr $ALL "$W/backup" 2>"$W/said"; status=$?; tail -1 "$W/said"
echo "k is $(ask 1 GET k); its next change gives $(ask 1 REG.SET k c), and gave $before in the lost cluster"
exit $((status != 0))
