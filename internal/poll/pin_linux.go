package poll

import (
	"runtime"
	"slices"
	"sync"
	_ "unsafe" // for go:linkname

	"golang.org/x/sys/unix"
)

// seats keeps each worker on one of the process's CPUs for good, if there is a worker
// for each of them. Left to itself, the kernel often wakes one worker behind another while
// other CPUs idle. With fewer workers than CPUs, other programs probably share them, so the
// kernel is left to choose.
type seats struct {
	allowed unix.CPUSet
	// cpus has each worker's, or is empty.
	cpus []unix.CPUSet

	// mu guards threads, but each worker may read its own.
	mu      sync.Mutex
	threads [MaxWorkers]int
}

func newSeats(workers int) *seats {
	s := new(seats)
	if unix.SchedGetaffinity(0, &s.allowed) != nil || s.allowed.Count() != workers || workers == 1 {
		return s
	}
	for cpu := 0; len(s.cpus) < workers; cpu++ {
		if s.allowed.IsSet(cpu) {
			var one unix.CPUSet
			one.Set(cpu)
			s.cpus = append(s.cpus, one)
		}
	}
	return s
}

// One yield in loudEvery wakes a thread all the same, since the one that watched Go's poller may be in a long system call.
const loudEvery = 16

// pin is called by w's goroutine.
func (s *seats) pin(w *Worker) {
	if len(s.cpus) == 0 {
		return
	}
	s.sit(w.index)
	// A goroutine that yields while it is locked has another thread hand its processor back, which
	// takes 2% of a busy worker's time. Unlocked, it nearly always goes on at once on the same thread.
	yields := 0
	w.giveWay = func() {
		yields++
		w.unwatched = w.unwatched || yields%loudEvery == 0
		w.handPollerOver()
		runtime.UnlockOSThread()
		goyield()
		s.sit(w.index)
	}
}

// sit locks a worker to the thread that it is on, and gives that its CPU in place of the one that it has left.
func (s *seats) sit(worker int) {
	runtime.LockOSThread()
	left, thread := s.threads[worker], unix.Gettid()
	if thread == left {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.threads[worker] = thread; left != 0 && !slices.Contains(s.threads[:], left) {
		_ = unix.SchedSetaffinity(left, &s.allowed) // it is only for speed
	}
	_ = unix.SchedSetaffinity(0, &s.cpus[worker])
}

// goyield is runtime.Gosched, but wakes no other thread, which might take the goroutine. The runtime promises to keep it.
//
//go:linkname goyield runtime.goyield
func goyield()
