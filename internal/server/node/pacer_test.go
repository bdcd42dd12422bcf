package node

import (
	"testing"

	"github.com/regrid/regrid/internal/server/memory"
)

func TestASmallHeapMayGrowAsFarAsALargeBudgetAllows(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ budget, live, goal int64 }{
		{16384, 32, 512},
		{16384, 64, 512},
		{16384, 200, 1000},
		{4096, 32, 256},
		{512, 32, 160},
	} {
		percent := gcPercent(memory.Budget{Size: memory.Size(c.budget * mib)}, c.live*mib)
		if goal := c.live + c.live*int64(percent)/100; goal != c.goal {
			t.Errorf("of %d MiB, with %d live, the heap may grow to %d, not %d", c.budget, c.live, goal, c.goal)
		}
	}
}
