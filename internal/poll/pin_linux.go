package poll

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// pin keeps a worker's goroutine on one of the process's CPUs for good, if there is a worker
// for each of them. Left to itself, the kernel often wakes one worker behind another while
// other CPUs idle. With fewer workers than CPUs, other programs probably share them, so the
// kernel is left to choose.
func pin(worker, workers int) {
	var allowed, one unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil || allowed.Count() != workers || workers == 1 {
		return
	}
	cpu := -1
	for range worker + 1 {
		for cpu++; !allowed.IsSet(cpu); cpu++ {
		}
	}
	one.Set(cpu)
	runtime.LockOSThread()
	_ = unix.SchedSetaffinity(0, &one) // it is only for speed
}
