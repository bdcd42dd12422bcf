package poll

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

func TestTimersFireWhileAWorkerThatWasParkedStaysBusy(t *testing.T) {
	p, err := New()
	must(t, err)
	t.Cleanup(p.Close)
	allowed := cpusAfterPin(t, 0, 1)
	var running sync.WaitGroup
	running.Go(func() {
		w := p.NewWorker(0)
		newSeats(allowed.Count()).pin(w)
		var set, fired atomic.Bool
		go func() {
			time.AfterFunc(100*time.Millisecond, func() { fired.Store(true) })
			set.Store(true)
		}()
		for began := time.Now(); !set.Load() || w.now.Sub(began) < parkAfter; { // so that the timer is on another processor
			w.now = time.Now()
		}
		p.WakeAt(time.Now().Add(10 * parkAfter))
		w.Wait()
		for end := w.now.Add(patience); !fired.Load(); w.yield() {
			if w.now = time.Now(); w.now.After(end) {
				t.Error("the timer has not fired")
				return
			}
		}
	})
	running.Wait()
}
