#!/bin/bash
# Expected to fail.
# Needs root. Keys are set beside a slow clock, with a node down. After a power cut all are back, with right clocks. CONTROL=1: no clock is slow.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"; . "$KNOWN/clocks.sh"
[ -n "${CONTROL:-}" ] || clock -86400 1
crash n3; sleep 3; set_keys
crash n1 n2; boot n1 n2 n3; clock 0 1; up 1 2 3; whole; sleep 3; all_served
