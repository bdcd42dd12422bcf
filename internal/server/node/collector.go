package node

import (
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/wait"
)

// weighEvery is too short for the workers to allocate more than a few MiB.
const weighEvery = 2 * time.Millisecond

// stirBytes of allocation are worth a glance at the limits.
const stirBytes = 256 << 10

// collector makes the workers wait for a collection before garbage takes the process past its budget.
// Go's limit does not: once collecting takes half the CPU, the runtime lets the heap grow.
type collector struct {
	started time.Time
	// most is memory.Heap.Most, or zero until that is known.
	most      atomic.Int64
	weighedAt atomic.Int64
	// collecting brings all workers to mu. None waits for one that only weighs, which might lose its CPU.
	collecting atomic.Bool
	// stirred is signalled after each stirBytes.
	stirred chan struct{}

	mu sync.Mutex
	// allocated is what the process had allocated by then.
	allocated int64
	// least is the least that the runtime has held since the last wait.
	least int64
}

// await is for a worker that holds no lock.
func (c *collector) await(now time.Time) {
	switch {
	case c.collecting.Load():
		c.mu.Lock()
		defer c.mu.Unlock()
	case now.Sub(c.started)-time.Duration(c.weighedAt.Load()) >= weighEvery && c.mu.TryLock():
		defer c.mu.Unlock()
		c.weigh()
	}
}

// weigh needs mu.
func (c *collector) weigh() {
	if allocated := runtimeGauge("/gc/heap/allocs:bytes"); allocated >= c.allocated+stirBytes {
		c.allocated = allocated
		wait.Signal(c.stirred)
	}
	held, most := runtimeBytes(), c.most.Load()
	c.least = min(c.least, held)
	// What a collection has left is no garbage, and to wait for it again would only stop the node.
	if most > 0 && held > max(most, c.least+c.least/8) {
		c.collecting.Store(true)
		debug.FreeOSMemory()
		c.collecting.Store(false)
		c.least = runtimeBytes()
	}
	c.weighedAt.Store(int64(time.Since(c.started)))
}
