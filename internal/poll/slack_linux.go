package poll

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Each time that a Go program wakes, the runtime's monitor thread begins to wake every 20 µs, until the program is idle
// again. That includes any wait for a CPU, so where nodes share cores their monitors crowd their work out.
// Go has no setting for it. But a thread's *timer slack* lets the kernel end its sleeps late, and threads inherit it.
// journal/fleet.md has the measurements.

// The monitor has wideSlack, and the other threads the kernel's default. A Poller's alarm has none.
const wideSlack, fineSlack = 4 * time.Millisecond, 50 * time.Microsecond

// Slacken gives the calling thread the monitor's slack, and reports whether that has changed anything.
// The monitor starts before any other code, so it gets that only if this thread now starts the program anew.
func Slacken() bool {
	if timerSlack() >= wideSlack {
		return false
	}
	setTimerSlack(wideSlack)
	return timerSlack() == wideSlack // A real-time thread has none.
}

// Sharpen takes that slack from the other threads, in an init. The scheduler sleeps for 3 µs before it steals a goroutine, and meanwhile
// no thread watches the sockets. A thread that the monitor starts would have its slack again, so this also makes enough for it to start none.
func Sharpen() {
	procs := runtime.GOMAXPROCS(1) // With more, each new thread would start the next before it is sharpened.
	defer runtime.GOMAXPROCS(procs)
	sharpenThreads(min(procs, MaxWorkers) + spareThreads)
}

// spareThreads is for the runtime's own, and for goroutines in system calls.
const spareThreads = 12

// sharpenThreads holds each thread meanwhile, so that the next is another.
func sharpenThreads(count int) {
	setTimerSlack(fineSlack) // first, since a lock may start a thread
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if count > 1 {
		done := make(chan struct{})
		go func() {
			defer close(done)
			sharpenThreads(count - 1)
		}()
		<-done
	}
}

func timerSlack() time.Duration {
	nanos, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // zero if it is refused
	return time.Duration(nanos)
}

func setTimerSlack(d time.Duration) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(d), 0)
}
