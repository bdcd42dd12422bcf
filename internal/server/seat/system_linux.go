package seat

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

type linux struct {
	// While the thread is confined, allowed are the CPUs that it had before.
	allowed, own unix.CPUSet
	thread       procfs.Proc
}

func newSystem() system { return new(linux) }

func (*linux) processTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // else the process seems idle
	return time.Duration(used.Nano())
}

// confine passes nothing on to new threads, since Go starts none from a locked one.
func (l *linux) confine(p part) bool {
	runtime.LockOSThread()
	if l.canWatch() && unix.SchedGetaffinity(0, &l.allowed) == nil {
		var own unix.CPUSet
		for _, cpu := range p.among(list(&l.allowed)) {
			own.Set(cpu)
		}
		if own.Count() > 0 && unix.SchedSetaffinity(0, &own) == nil {
			l.own = own
			return true
		}
	}
	runtime.UnlockOSThread()
	return false
}

// canWatch reports whether a crowded seat would be noticed.
func (l *linux) canWatch() bool {
	var err error
	if l.thread, err = procfs.NewProc(unix.Gettid()); err != nil {
		return false
	}
	stat, err := l.thread.Schedstat()
	return err == nil && stat.RunTimeslices > 0
}

func (l *linux) release() {
	// It fails only if all those CPUs have been taken away, and the kernel has then
	// given the thread others.
	_ = unix.SchedSetaffinity(0, &l.allowed)
	runtime.UnlockOSThread()
}

func (l *linux) roam(free bool) {
	cpus := &l.own
	if free {
		cpus = &l.allowed
	}
	_ = unix.SchedSetaffinity(0, cpus) // as in release
}

func (l *linux) waited() time.Duration {
	stat, _ := l.thread.Schedstat() // worked in confine
	return time.Duration(stat.WaitingNanoseconds)
}

func list(set *unix.CPUSet) (cpus []int) {
	for cpu, count := 0, set.Count(); len(cpus) < count; cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}
