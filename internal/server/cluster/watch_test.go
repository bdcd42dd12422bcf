package cluster

import (
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/placement"
)

// Under an even load every slot may be busy, and moving some would gain nothing.
func TestOnlyASlotThatStandsOutIsHot(t *testing.T) {
	busy := []placement.HotSlot{{Slot: 1, PerSecond: 2 * hotRate}, {Slot: 2, PerSecond: 100 * hotRate}}
	rates := append(slices.Repeat([]float64{2 * hotRate}, 10), 100*hotRate)
	if hot := hottest(busy, rates); len(hot) != 1 || hot[0].Slot != 2 {
		t.Errorf("these are hot: %+v", hot)
	}
}
