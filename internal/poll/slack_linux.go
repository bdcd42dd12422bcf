package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

// Each time that a Go program wakes, the runtime's monitor thread begins to wake every 20 µs, until the program is idle
// again. That includes any wait for a CPU, so where nodes share cores their monitors crowd their work out.
// Go has no setting for it. But a thread's *timer slack* lets the kernel end its sleeps late, and threads inherit it.
// journal/fleet.md has the measurements.

// The runtime's threads have wideSlack, so Go's timers may be that late. Workers rest with the kernel's default, and a Poller's alarm has none.
const wideSlack, fineSlack = 4 * time.Millisecond, 50 * time.Microsecond

// Slacken gives the calling thread the runtime's slack, and reports whether that has changed anything.
// The monitor starts before any other code, so it gets that only if this thread now starts the program anew.
func Slacken() bool {
	if timerSlack() >= wideSlack {
		return false
	}
	setTimerSlack(wideSlack)
	return timerSlack() == wideSlack // A real-time thread has none.
}

func timerSlack() time.Duration {
	nanos, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // zero if it is refused
	return time.Duration(nanos)
}

func setTimerSlack(d time.Duration) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(d), 0)
}
