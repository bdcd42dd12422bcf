package cluster

import (
	"context"
	"fmt"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/wait"
)

// awaitWindow returns once every slot has a change of the retry window. No owner can then go by an earlier one, whatever its map says.
func (a *Agent) awaitWindow(ctx context.Context, change uint32) error {
	if change == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	for left := (slotset.Set{}).Complement(); ; {
		for _, slots := range windowCall.broadcast(ctx, a, inspectTimeout, change) {
			left = left.Without(slots)
		}
		if left.IsZero() {
			return nil
		}
		if !wait.For(ctx, firstRetry) {
			return fmt.Errorf("the settings have changed, but %d slots may keep the old retry window until they have an owner in reach; "+
				"run this again to wait for that", left.Len())
		}
	}
}

// answerWindow returns the slots that are served here, and have that change or a later one.
func (a *Agent) answerWindow(_ context.Context, change uint32) (slots slotset.Set, _ error) {
	a.node.Report(true, func(r *engine.SlotReport) {
		if r.WindowChange >= change {
			slots.Add(r.Slot)
		}
	})
	return slots, nil
}
