package node

import (
	"os"
	"runtime/debug"

	"github.com/regrid/regrid/internal/server/memory"
)

// A collection makes half of a busy node's calls late for 50 to 100 ms. A node makes hardly any garbage but when a rush
// begins and in a failover, which is when it can least afford one. Its live heap doubles then, from a size that says
// nothing of the rush. So the heap may grow to heapGrowth times what is live, and at least to roomyHeap
// or one part in heapShare of the budget. Go's memory limit still comes first. journal/stalls.md has the measurements.
const heapGrowth, roomyHeap, heapShare = 5, 512 << 20, 16

// leastLive is about what an empty node's slots take. Go scales its own least goal by the percentage too.
const leastLive = 16 << 20

// pacer tells Go when to collect, unless GOGC does. The zero value is ready.
type pacer struct{ percent int }

// follow takes what the last collection has found.
func (p *pacer) follow(budget memory.Budget, live int64) {
	if want := gcPercent(budget, live); want != p.percent && os.Getenv("GOGC") == "" {
		p.percent = want
		debug.SetGCPercent(want)
	}
}

// gcPercent is in whole hundreds, since setting it stops the world.
func gcPercent(budget memory.Budget, live int64) int {
	times := min(roomyHeap, int64(budget.Size)/heapShare) / max(live, leastLive)
	return 100 * int(max(times, heapGrowth)-1)
}
