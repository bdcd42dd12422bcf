package poll

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// cpusAfterPin returns the CPUs on which a worker would run.
func cpusAfterPin(t *testing.T, worker, workers int) (cpus unix.CPUSet) {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // so that the thread ends with the goroutine
		pin(worker, workers)
		done <- unix.SchedGetaffinity(0, &cpus)
	}()
	must(t, <-done)
	return cpus
}

func TestWorkersArePinnedOnlyIfEachHasACPUOfItsOwn(t *testing.T) {
	allowed := cpusAfterPin(t, 0, 1)
	workers, seen := allowed.Count(), map[unix.CPUSet]bool{}
	for worker := range workers {
		cpus := cpusAfterPin(t, worker, workers)
		if cpus.Count() != 1 || seen[cpus] {
			t.Errorf("worker %d may run on %d CPUs, or on another's", worker, cpus.Count())
		}
		seen[cpus] = true
	}
	if cpusAfterPin(t, 0, workers-1) != allowed {
		t.Error("a worker was pinned under a quota")
	}
}
