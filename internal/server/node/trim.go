package node

import (
	"context"
	"runtime/debug"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

const (
	trimEvery = 10 * time.Second
	// A node is trimmed if it did fewer than idleWork things in that time, and holds
	// under littleData. With more, memory that is given back would soon be missed.
	idleWork   = 1000
	littleData = 16 << 20
)

// trimWhenIdle gives back what a burst has left behind, such as a status of a thousand
// nodes. Go would keep it, since an idle heap is within its goal.
func (n *Node) trimWhenIdle(ctx context.Context) {
	var before engine.Stats
	for ticks := time.Tick(trimEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		now := n.coreStats()
		if work(now)-work(before) < idleWork && now.LiveBytes < littleData && worthTrimming() {
			trimHeap()
		}
		before = now
	}
}

func work(s engine.Stats) uint64 { return s.Operations + s.Accepts + s.Forwards + s.Relayed }

func trimHeap() {
	debug.FreeOSMemory()
	releaseReadyPages()
}
