//go:build linux

package drive

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// arrivals is an open loop's Poisson process, as one worker sees it. All workers take from the
// same one, so one that is slow or has lost its CPU takes less, and holds up only what it has taken.
type arrivals struct {
	// next is when the first operation that no worker has taken is due. It is in shared memory.
	next   *atomic.Int64
	random *rand.Rand
}

// frontier is when a phase's next operation is due, or the phase's end.
func (a *arrivals) frontier(p *Phase) time.Duration {
	return max(time.Duration(a.next.Load()), p.Start)
}

// take fills due with the times of operations that are due by now, and returns how many there are.
func (a *arrivals) take(p *Phase, now time.Duration, due []time.Duration) int {
	for end := p.Start + p.Length; ; {
		seen := a.next.Load()
		n, next := 0, max(time.Duration(seen), p.Start)
		for ; n < len(due) && next <= now && next < end; n++ {
			due[n] = next
			gap := a.random.ExpFloat64() * float64(time.Second) / (p.Rate * p.Burst.factorAt(next-p.Start))
			next = min(next+time.Duration(math.Round(gap)), end)
		}
		if n == 0 || a.next.CompareAndSwap(seen, int64(next)) {
			return n
		}
	}
}
