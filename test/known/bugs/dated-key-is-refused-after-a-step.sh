#!/bin/bash
# Expected to fail.
# Needs root. Under slow clocks, two reboot beside a frozen third, and keys are written. The third returns, and the clocks are put right. CONTROL=1: no write.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"; . "$KNOWN/clocks.sh"
clock -7200 1 2 3; sleep 2; set_keys; sleep 1
kill -STOP "${PID[n3]}"; crash n1 n2; boot n1 n2; up 1 2
"$BIN" resume --addr "$(list $P 1 2)" >"$W/out" 2>&1 || broken "$(tail -1 "$W/out")"
[ -n "${CONTROL:-}" ] || for i in {1..20}; do await 20 2 APPEND k$i w >/dev/null; done
kill -CONT "${PID[n3]}"; whole; sleep 3; clock 0 1 2 3; sleep 3; all_served
