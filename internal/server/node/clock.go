package node

import (
	"fmt"
	"os"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/server/store"
)

// kernelClock reads the machine's monotonic clock. Package time shows only differences
// within one process, and leases must count on through a restart.
func kernelClock() time.Duration {
	var now unix.Timespec
	if err := readMonotonic(&now); err != nil {
		panic(fmt.Sprintf("node: no monotonic clock: %v", err))
	}
	return time.Duration(now.Nano())
}

// kernelClockID is the same for processes that read the same kernelClock, or else zero. A revert sets that clock
// back, so each store.Disk.Era has its own.
func kernelClockID(era uint64) uint64 {
	boot, err := store.BootID()
	if err != nil {
		return 0
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel without the file has no time namespaces.
	return xxh3.HashSeed(offsets, boot^era)
}
