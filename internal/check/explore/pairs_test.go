package explore

import "testing"

// Before a sweep, the first write only has the registers vouched for. The second then runs.
func TestPairsBeforeASweep(t *testing.T) {
	expectSound(t, Bounds{Members: 3, Assume: 1, LongCopies: true, Pairs: "ab", Vouchings: 1, Writes: 2, Tidyings: 2, Campaigns: 2, Cuts: 1})
}
