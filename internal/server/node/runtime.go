package node

import (
	"runtime"

	"github.com/regrid/regrid/internal/poll"
)

// spareProcessors are Go processors for the committer and for all other goroutines, since
// a busy worker keeps its own while it rests.
const spareProcessors = 2

// TuneRuntime returns the number of workers for a node, and makes room for them in the Go
// runtime. Call it once. There is one for each core that Go counts on, which follows the
// process's CPU affinity, its CPU quota and GOMAXPROCS.
func TuneRuntime() (workers int) {
	cores := runtime.GOMAXPROCS(0)
	workers = min(cores, poll.MaxWorkers)
	runtime.GOMAXPROCS(max(cores, workers+spareProcessors))
	return workers
}
