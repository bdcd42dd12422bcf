#!/bin/bash
# A race.
# In these seeds of the simulator, a command is still refused after all faults have ended. Each run is exact, but any change to the engine can give a seed
# another course, so a pass does not show a fix. CONTROL=1 demands only right answers.
. "$(dirname "$0")/../lib.sh"
go build -C "$KNOWN/../.." -o "$W/simulate" ./internal/check/sim/simulate || broken build
for seed in 42068390 42094500 42124250 42190015; do
	"$W/simulate" --from $seed --count 1 ${CONTROL:+--unsafe} >"$W/out" 2>&1 && continue
	grep -om1 '^seed .*no progress[^;]*' "$W/out" || broken "$(head -1 "$W/out")"
	WRONG=1
done
exit $WRONG
