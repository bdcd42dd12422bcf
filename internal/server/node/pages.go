package node

import (
	"context"
	"time"

	"github.com/regrid/regrid/internal/server/memory"
	"github.com/regrid/regrid/internal/wait"
)

// A spread write touches a slot, a leader and a lane in Go's heap, and with small pages each is
// a miss in the TLB. But making a huge page can cost a CPU several milliseconds, which a node with
// time to spare would show in its tail. So a node joins its pages only while its shards
// have more work than one worker can do, when requests queue for longer than that anyway.
// journal/spread.md has the figures.

// joinEvery is how often such a node looks for ranges that have filled.
const joinEvery = 500 * time.Millisecond

func (n *Node) joinPages(ctx context.Context) {
	var joiner memory.Joiner
	pressed := func() bool { return ctx.Err() == nil && n.driver.Wide() }
	for before := int64(0); wait.For(ctx, joinEvery); {
		wideFor := n.driver.width.wideFor.Load()
		switch lately := time.Duration(wideFor - before); {
		case lately == 0:
			joiner = memory.Joiner{} // Go may split pages again when it gives memory back.
		case lately > joinEvery/2:
			joiner.Join(pressed)
		}
		before = wideFor
	}
}
