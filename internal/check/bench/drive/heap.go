//go:build linux

package drive

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/regrid/regrid/internal/server/memory"
)

const (
	// A worker collects no garbage in a phase until it has allocated between one and two times mostGarbage, and
	// from then on at gcPercent. Each collection takes the loop's only core for 10 ms or more.
	mostGarbage, gcPercent = 256 << 20, 400
	// checkEvery is how often it looks.
	checkEvery = 100 * time.Millisecond
	// clientGrowth is about what a client's tables grow by in a run, with their garbage and its share of tasks and tallies.
	clientGrowth = 6 << 10
)

// heap keeps collections and page faults out of the phases.
type heap struct {
	joiner memory.Joiner
	// collectAt, unless zero, is the value of allocated at which collections start again.
	collectAt uint64
	checkAt   time.Duration
}

func allocated() uint64 {
	sample := [...]metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample[:])
	return sample[0].Value.Uint64()
}

// ready is for the time between two phases.
func (h *heap) ready(clients int) {
	// In a virtual machine the first touch of a page can take milliseconds.
	spare := make([]byte, min(clients*clientGrowth, mostGarbage))
	for i := 0; i < len(spare); i += os.Getpagesize() {
		spare[i] = 1
	}
	// Each call is another client's, so with small pages it would miss the TLB several times.
	h.joiner.Join(func(join func()) bool {
		join()
		return true
	})
	runtime.GC()
	debug.SetGCPercent(-1) // Any other setting has Go collect every two minutes.
	// The workers make garbage at one pace, and can stand in for each other only if they do not all collect at once.
	h.collectAt = allocated() + mostGarbage + rand.Uint64N(mostGarbage)
}

// tend is for each tick.
func (h *heap) tend(now time.Duration) {
	if h.collectAt == 0 || now < h.checkAt {
		return
	}
	if h.checkAt = now + checkEvery; allocated() >= h.collectAt {
		h.collectAt = 0
		debug.SetGCPercent(gcPercent)
	}
}
