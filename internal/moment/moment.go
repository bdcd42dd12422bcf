// Package moment is the stopwatch of a lease's holder.
package moment

import "time"

// Moment is a start on it. Go's monotonic clock stands still while the
// machine is suspended, and the cluster's do not, so a second clock goes with it.
type Moment struct {
	monotonic time.Time
	uptime    time.Duration
}

// Now returns the present one.
func Now() Moment { return Moment{time.Now(), uptime()} }

// Age returns the time since, by whichever clock has counted more.
func (m Moment) Age() time.Duration { return max(time.Since(m.monotonic), uptime()-m.uptime) }
