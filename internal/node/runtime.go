package node

import (
	"os"
	"runtime/debug"
)

const (
	// gcPercent keeps the heap within 1.5 times the live data. Collecting twice as
	// often as Go's default is cheap, because most of that data has no pointers.
	gcPercent = 50
	// ballastBytes keep a nearly empty node from collecting all the time. They are
	// never touched, so they take no memory.
	ballastBytes = 24 << 20
)

var ballast []byte

// TuneRuntime suits the Go runtime to a process that runs a node. Call it once.
// GOGC in the environment takes precedence.
func TuneRuntime() {
	ballast = make([]byte, ballastBytes)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	growInHugePages()
}
