#!/bin/bash
# Expected to fail: a race.
# 19 nodes share one core, and 512 callers keep them busy. Nothing fails, so no slot may be taken from its owner. CONTROL=1 has 3 nodes.
. "$(dirname "$0")/../lib.sh"
NODES=$((${CONTROL:-0} ? 3 : 19)); UNDER=$ONE_CORE; PATIENCE=2; cluster $NODES
taken() { for i in $(seq $NODES); do metrics "$i"; done | awk '$1 == "regrid_unplanned_takeovers_total" { n += $2 } END { printf "%d", n }'; }
before=$(taken)
"$BIN" bench spread --addr $ALL --callers 512 --conns $NODES --registers 20000 --no-preload --duration 10s >"$W/bench" 2>&1 || broken "$(tail -1 "$W/bench")"
slots=$(($(taken) - before)); echo "$slots slots were taken from their owners"
exit $((slots > 0))
