#!/bin/bash
# Expected to fail.
# These seeds of the simulator must pass. journal/bugs/fresh-seeds-fail.md says how each fails.
. "$(dirname "$0")/../lib.sh"
go build -C "$KNOWN/../.." -o "$W/simulate" ./internal/check/sim/simulate || broken "go build"
for seed in 63032746 70054379 70058390 270000601 270009694 270020669 270027702 270046358 270046774 270009588 270038398; do
	"$W/simulate" --from $seed --count 1 2>&1 | grep "^seed $seed" && WRONG=1
done
exit $WRONG
