package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"unsafe"

	"github.com/regrid/regrid/internal/poll"
)

const (
	// gcPercent keeps the heap within 1.5 times the live data. Collecting twice as
	// often as Go's default is cheap, because most of that data has no pointers.
	gcPercent = 50
	// ballastBytes keep a nearly empty node from collecting all the time. They are
	// never touched, so they take no memory.
	ballastBytes = 24 << 20
)

var xLoops int

var ballast string //nolint:unused // it only has to be reachable

// TuneRuntime suits the Go runtime to a process that runs a node. Call it once.
// GOGC and GOMAXPROCS in the environment take precedence.
func TuneRuntime() {
	ballast = untouched(ballastBytes)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	growInHugePages()
	if poll.X("SLICE", 1) == 1 {
		shortenTimeSlices()
	}
	xLoops = poll.X("LOOPS", min(max(runtime.GOMAXPROCS(0)/2, 1), 4))
	runtime.GOMAXPROCS(xLoops + poll.X("PROCS", 3))
}

// untouched allocates a block, of any contents, that takes no memory. A slice from
// make would not do: if one page of it has been used before, Go clears all of it.
func untouched(size int) string {
	var b strings.Builder
	b.Grow(size) // does not clear
	b.WriteByte(0)
	return unsafe.String(unsafe.StringData(b.String()), size)
}
