package poll

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// pinning keeps a worker's goroutine on one of the process's CPUs. The zero value leaves it free.
type pinning struct {
	pinned       bool
	one, allowed unix.CPUSet
}

// pin pins the calling worker, if there is one for each CPU. Left to itself, the kernel often
// wakes one worker behind another while other CPUs idle. With fewer workers than CPUs, other
// programs probably share them, so the kernel is left to choose.
func pin(worker, workers int) (p pinning) {
	if unix.SchedGetaffinity(0, &p.allowed) != nil || p.allowed.Count() != workers || workers == 1 {
		return p
	}
	cpu := -1
	for range worker + 1 {
		for cpu++; !p.allowed.IsSet(cpu); cpu++ {
		}
	}
	p.one.Set(cpu)
	p.hold()
	return p
}

func (p *pinning) hold() {
	runtime.LockOSThread()
	p.pinned = unix.SchedSetaffinity(0, &p.one) == nil // it is only for speed
}

// yield passes through Go's scheduler. A goroutine that is locked to its thread would have to wait
// for other threads to hand its processor back. So it lets go first, and leaves the thread
// unpinned, in case another goroutine gets it.
func (p *pinning) yield() {
	if p.pinned {
		// Once an operator has moved the thread, it stays where they put it.
		var now unix.CPUSet
		p.pinned = unix.SchedGetaffinity(0, &now) == nil && now == p.one && unix.SchedSetaffinity(0, &p.allowed) == nil
	}
	if p.pinned {
		runtime.UnlockOSThread()
		defer p.hold()
	}
	runtime.Gosched()
}
