//go:build linux

package drive

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/regrid/regrid/internal/server/memory"
)

const (
	// A worker collects garbage once it has made leastGarbage, or gcPercent of what is live. Each collection
	// takes the loop's only core for 10 ms or more.
	leastGarbage, gcPercent = 128 << 20, 400
	// clientGrowth is about what a client's tables grow by in a run, with their garbage and its share of tasks and tallies.
	clientGrowth = 6 << 10
)

// heap keeps collections and page faults out of the phases.
type heap struct{ joiner memory.Joiner }

// ready is for the time between two phases.
func (h *heap) ready(clients int) {
	// In a virtual machine the first touch of a page can take milliseconds.
	spare := make([]byte, min(clients*clientGrowth, leastGarbage))
	for i := 0; i < len(spare); i += os.Getpagesize() {
		spare[i] = 1
	}
	// Each call is another client's, so with small pages it would miss the TLB several times.
	h.joiner.Join(func(join func()) bool {
		join()
		return true
	})
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	debug.SetGCPercent(max(gcPercent, int(100*leastGarbage/stats.HeapAlloc)))
}
