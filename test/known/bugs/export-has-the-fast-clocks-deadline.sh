#!/bin/bash
# Expected to fail.
# Needs root. Keys are set and exported beside a fast clock, with a node down. They must end in an hour, not two. CONTROL=1 leaves the node up.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"; . "$KNOWN/clocks.sh"
clock 3600 1; [ -n "${CONTROL:-}" ] || crash n3
sleep 3; set_keys; "$BIN" export --addr "$(list $P 2)" "$W/backup" >"$W/out" 2>&1 || broken "$(tail -1 "$W/out")"
end=$(grep -oE '"expires_unix_ms":[0-9]+' "$W/backup" | cut -d: -f2 | sort -n | tail -1)
echo "the last key ends in $((end / 1000 - EPOCHSECONDS)) s"; ((end / 1000 - EPOCHSECONDS <= 3602))
