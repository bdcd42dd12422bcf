package script

import (
	"testing"

	"github.com/regrid/regrid/internal/server/script/lua"
)

// strconv may need long arithmetic beyond 19 digits, and at the ends of the range.
func TestNumeralsThatMayBeSlowCostMore(t *testing.T) {
	for numeral, slow := range map[string]bool{
		"13123636384240176637e276": true, "1.3123636384240176637": true, "4.9e-324": true, "1e-400": true,
		"-0.00012345678901234567": false, "1e3": false, "0.0": false, "1.7976931348623157e100": false,
	} {
		if _, steps, ok := lua.ParseNumber(numeral); !ok || (steps >= 1000) != slow {
			t.Errorf("%s costs %d steps, and is a number: %t", numeral, steps, ok)
		}
	}
}
