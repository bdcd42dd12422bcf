package rebalance

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
)

// A few slots can hold most of the data, so the number of moves alone does not bound the bytes.
func TestAMoveThatCopiesMuchDelaysTheNextLonger(t *testing.T) {
	var p pace
	if small, large := p.moveCost(100, 1<<10), p.moveCost(100, 64<<20); small > 2*longestGap || large < time.Second {
		t.Errorf("the waits are %v after 1 KiB, and %v after 64 MiB", small, large)
	}
}

func TestALateStepMakesUpForThatButIdleTimeDoesNot(t *testing.T) {
	const idle, late, cost = time.Hour, 100 * time.Millisecond, time.Millisecond
	p := pace{clock: &timing.Clock{Awake: idle + late}, stepDue: idle}
	started := 0
	for ; p.allows(); started++ {
		p.spend(cost)
	}
	if want := int((late+stepEvery)/cost) + 1; started != want {
		t.Errorf("%d moves started, not %d", started, want)
	}
}
