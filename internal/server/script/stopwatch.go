package script

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A run that has taken slowReading is timed by its thread's processor time.
	slowReading = MaxTime / 32
	// maxReading is the most that counts between two readings before then.
	maxReading = MaxTime / 8
)

// stopwatch counts processor time down, so that a busy machine or the collector
// cannot fail an innocent script. Asking for it takes a system call, so the cheap
// monotonic clock stands in until that says that the time is up.
type stopwatch struct {
	left        time.Duration
	started     time.Time
	lastReading time.Duration
	// endsAt is in the thread's processor time. It is zero until a run turns out
	// slow, and the goroutine then stays on its thread.
	endsAt time.Duration
}

func (s *stopwatch) start() { s.started, s.lastReading = time.Now(), 0 }

// read updates left, and returns the time since the last reading.
func (s *stopwatch) read() time.Duration {
	now := time.Since(s.started)
	lap := now - s.lastReading
	s.lastReading = now
	if s.endsAt != 0 {
		if s.left -= lap; s.left <= 0 {
			s.left = s.endsAt - threadTime()
		}
	} else if s.left -= min(lap, maxReading); now >= slowReading && s.left > 0 {
		runtime.LockOSThread()
		s.endsAt = threadTime() + s.left
	}
	return lap
}

func (s *stopwatch) stop() {
	if s.endsAt != 0 {
		s.left, s.endsAt = s.endsAt-threadTime(), 0
		runtime.UnlockOSThread()
	}
}

func threadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // fails only for an unknown clock
	return time.Duration(used.Nano())
}
