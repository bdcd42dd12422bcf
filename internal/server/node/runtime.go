package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"unsafe"

	"github.com/regrid/regrid/internal/server/seat"
)

const (
	// gcPercent keeps the heap within 1.5 times the live data. Collecting twice as
	// often as Go's default is cheap, because most of that data has no pointers.
	gcPercent = 50
	// ballastBytes keep a nearly empty node from collecting all the time. They are
	// never touched, so they take no memory.
	ballastBytes = 24 << 20
	// maxClientLoops can bring the core about all that it can take. More would only
	// wake more often, each for less.
	maxClientLoops = 4
	// otherLoops are the core's and the committer's.
	otherLoops = 2
)

var ballast string //nolint:unused // it only has to be reachable

// Threads is what TuneRuntime has made room for.
type Threads struct {
	clientLoops int
	// The seats are nil under a quota or a low GOMAXPROCS. The CPUs are then others'
	// too, and the loops do better if they are free to move.
	core, disk *seat.Seat
	clients    []*seat.Seat
}

// TuneRuntime suits the Go runtime to a process that runs a node. Call it once.
// In the environment, GOGC takes precedence, and GOMAXPROCS says how many cores to count on.
func TuneRuntime() Threads {
	ballast = untouched(ballastBytes)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	cores := runtime.GOMAXPROCS(0)
	t := Threads{clientLoops: min(max(cores/2, 1), maxClientLoops)}
	if cores >= runtime.NumCPU() {
		row := seat.Row(t.clientLoops + otherLoops)
		t.core, t.clients, t.disk = row[0], row[1:len(row)-1], row[len(row)-1]
	}
	growInHugePages(t.disk)
	shortenTimeSlices()
	// A busy loop keeps its processor while it sleeps, so the rest need one more.
	runtime.GOMAXPROCS(max(cores, t.clientLoops+otherLoops+1))
	return t
}

// untouched allocates a block, of any contents, that takes no memory. A slice from
// make would not do: if one page of it has been used before, Go clears all of it.
func untouched(size int) string {
	var b strings.Builder
	b.Grow(size) // does not clear
	b.WriteByte(0)
	return unsafe.String(unsafe.StringData(b.String()), size)
}
