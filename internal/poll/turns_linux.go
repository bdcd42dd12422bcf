package poll

import (
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

var xYield, xPin, xEvery = X("YIELD", 0), X("PIN", 0), X("EVERY", 6)

func offerCore() {
	switch xYield {
	case 1:
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	case 2:
		var used unix.Timespec
		_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0)
	}
}

var (
	pinned  atomic.Int32
	allowed = func() (cpus []int) {
		var set unix.CPUSet
		_ = unix.SchedGetaffinity(0, &set)
		for i := 0; len(cpus) < set.Count(); i++ {
			if set.IsSet(i) {
				cpus = append(cpus, i)
			}
		}
		return cpus
	}()
)

func pin() {
	if xPin > 0 {
		runtime.LockOSThread()
		var set unix.CPUSet
		set.Set(allowed[int(pinned.Add(1))%len(allowed)])
		_ = unix.SchedSetaffinity(0, &set)
	}
}
