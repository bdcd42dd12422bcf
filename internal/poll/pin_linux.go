package poll

import "github.com/regrid/regrid/internal/x"
import (
	"runtime"

	"golang.org/x/sys/unix"
)

type trial struct {
	unpinned, slice, idle bool
	own                   unix.CPUSet
}

var everyCPU unix.CPUSet

func init() { _ = unix.SchedGetaffinity(0, &everyCPU) }

func (w *Worker) follow() {
	m, t := x.Now(), &w.trial
	if !w.pooled {
		return
	}
	if m.Unpin != t.unpinned {
		if t.unpinned = m.Unpin; m.Unpin {
			_ = unix.SchedGetaffinity(0, &t.own)
			_ = unix.SchedSetaffinity(0, &everyCPU)
		} else {
			_ = unix.SchedSetaffinity(0, &t.own)
		}
	}
	if m.Idle != t.idle || m.Slice != t.slice {
		attr := unix.SchedAttr{}
		if t.idle = m.Idle; m.Idle {
			attr.Policy = unix.SCHED_IDLE
		}
		if t.slice = m.Slice; m.Slice {
			attr.Runtime = 300_000
		}
		_ = unix.SchedSetAttr(0, &attr, 0)
	}
}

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
