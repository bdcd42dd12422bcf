#!/bin/bash
# Expected to fail.
# Three nodes are upgraded, and the disk of one stalls. `upgrade finish` goes on without a node that is down, and must without this one too.
# Needs root, and the repository's history. CONTROL=1 stops that node.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/machines.sh"; tools mkfs.ext4 fsfreeze
"$KNOWN/../../scripts/build-previous-release.sh" "$W/previous" || exit $(($? == 3 ? 3 : 2))
mkdir "$W/n3"; truncate -s 200M "$W/n3.img"; mkfs.ext4 -q -b 4096 "$W/n3.img" || broken mkfs; attach n3
BIN=$W/previous cluster 3
for i in 1 2 3; do stop n$i; start n$i $i; healthy $ALL || broken "$(tail -1 "$W/status")"; done
trap 'fsfreeze -u "$W/n3"; exit 2' INT TERM
((${CONTROL:-0})) && stop n3
fsfreeze -f "$W/n3" || exit 3
sleep 3; timeout 40 "$BIN" upgrade finish --addr "$(list $P 1 2)" || WRONG=1
fsfreeze -u "$W/n3"; exit $WRONG
