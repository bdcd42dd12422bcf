package memory

import (
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// blockedThreads is how many threads a busy node has beyond one for each core.
const blockedThreads = 12

// freeAddressSpace is how much more the process may map, or zero if there is no limit.
func freeAddressSpace() uint64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_AS, &limit) != nil || limit.Cur == unix.RLIM_INFINITY {
		return 0
	}
	// Go reserves about a gigabyte at its start. Without /proc, that goes uncounted.
	self, _ := procfs.Self()
	stat, _ := self.Stat()
	// Threads to come are for Go's processors, and for system calls that block.
	threads := max(runtime.GOMAXPROCS(0)+blockedThreads-stat.NumThreads, 0)
	taken := uint64(stat.VSize) + uint64(threads)*threadAddresses
	return max(limit.Cur, taken+uint64(Least)) - taken
}
