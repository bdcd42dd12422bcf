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
		newSeats(workers).pin(&Worker{index: worker})
		done <- unix.SchedGetaffinity(0, &cpus)
	}()
	must(t, <-done)
	return cpus
}

func TestWorkersArePinnedOnlyIfEachHasACPUOfItsOwn(t *testing.T) {
	allowed := cpusAfterPin(t, 0, 1)
	workers, seen := allowed.Count(), map[unix.CPUSet]bool{}
	for worker := range min(workers, MaxWorkers) {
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

func TestAWorkerThatChangesItsThreadTakesItsCPUAlong(t *testing.T) {
	allowed := cpusAfterPin(t, 0, 1)
	s := newSeats(allowed.Count())
	if len(s.cpus) == 0 {
		t.Skip("it takes two CPUs")
	}
	// sit has some workers come to a new thread, one after another.
	sit := func(workers ...int) int {
		thread := make(chan int)
		go func() {
			for _, worker := range workers {
				s.sit(worker)
			}
			thread <- unix.Gettid()
			<-t.Context().Done()
		}()
		return <-thread
	}
	takenOver, left, last := sit(0, 1), sit(0), sit(0)
	for thread, want := range map[int]unix.CPUSet{takenOver: s.cpus[1], left: allowed, last: s.cpus[0]} {
		var got unix.CPUSet
		if must(t, unix.SchedGetaffinity(thread, &got)); got != want {
			t.Errorf("a thread may run on CPUs %x, and not %x", got[0], want[0])
		}
	}
}
