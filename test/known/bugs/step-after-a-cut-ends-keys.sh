#!/bin/bash
# Expected to fail.
# Needs root. Keys are set under slow clocks, and outlive a power cut. Then the clocks are put right. CONTROL=1 leaves the cut out.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"; . "$KNOWN/clocks.sh"
clock -7200 1 2 3; sleep 2; set_keys
[ -n "${CONTROL:-}" ] || { crash n1 n2 n3; boot n1 n2 n3; up 1 2 3; whole; }
clock 0 1 2 3; sleep 3; all_served
