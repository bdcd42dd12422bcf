package rebalance

import (
	"testing"
	"time"
)

// A few slots can hold most of the data, so the number of moves alone does not bound the bytes.
func TestAMoveThatCopiesMuchDelaysTheNextLonger(t *testing.T) {
	var p pace
	if small, large := p.moveCost(100, 1<<10), p.moveCost(100, 64<<20); small > 2*longestGap || large < time.Second {
		t.Errorf("the waits are %v after 1 KiB, and %v after 64 MiB", small, large)
	}
}
