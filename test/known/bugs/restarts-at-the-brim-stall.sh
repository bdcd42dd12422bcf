#!/bin/bash
# A race.
# In these seeds of the simulator, nodes restart while all disks are at their brim, and a slot gets no owner or a member stays behind. Each run is exact, but any change to the engine can give a seed
# another course, so a pass does not show a fix. CONTROL=1 demands only right answers.
. "$(dirname "$0")/../lib.sh"
go build -C "$KNOWN/../.." -o "$W/simulate" ./internal/check/sim/simulate || broken build
for seed in 208001742 208002903 208008754; do
	"$W/simulate" --from $seed --count 1 ${CONTROL:+--unsafe} >"$W/out" 2>&1 && continue
	grep -om1 '^seed [^;]*' "$W/out" || broken "$(head -1 "$W/out")"
	WRONG=1
done
exit $WRONG
