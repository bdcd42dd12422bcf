package regridredis

import "time"

// moment is a start on a lease's stopwatch. Go's monotonic clock stands still while the
// machine is suspended, and the cluster's do not, so a second clock goes with it.
type moment struct {
	monotonic time.Time
	uptime    time.Duration
}

func thisMoment() moment { return moment{time.Now(), uptime()} }

func (m moment) age() time.Duration { return max(time.Since(m.monotonic), uptime()-m.uptime) }
