package execute

import (
	"testing"

	"github.com/regrid/regrid/internal/server/engine/forward"
)

func TestAHotSlotGrowsFewOfTheRoundsThatABacklogHasMade(t *testing.T) {
	const backlog, waiters = 200, 1000
	var rs rounds
	for turn := range backlog {
		var taken []*round
		for i := range backlog {
			r := rs.take(i == turn)
			for i == turn && len(r.waiters) < waiters {
				rs.await(r, forward.Origin{}, 0)
			}
			taken = append(taken, r)
		}
		for i := range taken {
			rs.give(taken[backlog-1-i])
		}
	}
	if one := (&round{waiters: make([]waiter, waiters)}).capacity(); rs.spareBytes > 3*one {
		t.Errorf("%d bytes are kept, where the hot round needs %d", rs.spareBytes, one)
	}
}

func TestFreeRoundsKeepLittleMemory(t *testing.T) {
	var rs rounds
	for range 2 {
		var taken []*round
		for range 4 * mostSpareBytes / largestSpare {
			r := rs.take(false)
			r.replies = append(r.replies, make([]byte, largestSpare)...)
			taken = append(taken, r)
		}
		kept := 0
		for _, r := range taken {
			rs.give(r)
			kept += r.capacity()
		}
		if kept != rs.spareBytes || kept < mostSpareBytes/2 || kept > mostSpareBytes*9/8 {
			t.Errorf("%d bytes are kept, and %d counted", kept, rs.spareBytes)
		}
	}
}
