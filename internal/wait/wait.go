// Package wait has ways to sleep and to wake that the standard library lacks.
package wait

import (
	"context"
	"time"
)

// For waits for d, and reports false if ctx ends first.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// started is the process's first beat. Each has its own, so that the members of a slot do not all do their chores at once.
var started = time.Now()

// UntilBeat returns the time to the next multiple of a period since the process began.
func UntilBeat(period time.Duration) time.Duration { return period - time.Since(started)%period }

// Beat is For until then. Waking an idle process costs far more than most periodic chores do, and this lets them share one waking.
func Beat(ctx context.Context, period time.Duration) bool { return For(ctx, UntilBeat(period)) }

// Signal wakes the goroutine that waits on c, which must have room for one.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
