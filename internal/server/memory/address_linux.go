package memory

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// freeAddressSpace is how much more the process may map, or zero if there is no limit.
func freeAddressSpace() uint64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_AS, &limit) != nil || limit.Cur == unix.RLIM_INFINITY {
		return 0
	}
	// Go reserves about a gigabyte at its start. Without /proc, that goes uncounted.
	self, _ := procfs.Self()
	stat, _ := self.Stat()
	return max(limit.Cur, uint64(stat.VSize)+2) - uint64(stat.VSize)
}
