package load

import (
	"sync"
	"sync/atomic"
	"time"
)

// Ways says in which directions a cut keeps a node from the majority.
type Ways struct {
	Mute, Deaf bool
	// Shared says that the node still reaches others that are cut off, which may pass a request on later.
	Shared bool
}

// cuts follows the cuts on one node, which may overlap.
type cuts struct {
	mu           sync.Mutex
	mutes, deafs int
	// Nothing that the node has sent since mutedAt can have reached the majority.
	mutedAt, lastMutedAt time.Duration
	// A request that came before excusedUntil may have been sent on while the node
	// was only deaf, and been answered when it was only mute.
	excusedUntil atomic.Int64
}

// Cut starts a spell of e.CutOff, and returns the function that ends it.
func (l *Load) Cut(e *Endpoint, ways Ways) (end func()) {
	e.cuts.change(ways, 1, l.Now())
	endSpell := l.During(&e.CutOff)
	return func() {
		e.cuts.change(ways, -1, l.Now())
		endSpell()
	}
}

func (c *cuts) change(ways Ways, by int, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ways.Mute {
		if by > 0 {
			c.lastMutedAt = now
		}
		if c.mutes == 0 || ways.Shared && by < 0 {
			c.mutedAt = c.lastMutedAt
		}
		c.mutes += by
	}
	if ways.Deaf {
		c.deafs += by
	}
	if (ways.Deaf || ways.Shared) && by < 0 && c.deafs == 0 && c.mutes > 0 {
		c.excusedUntil.Store(int64(c.mutedAt))
	}
}

// mustRefuse reports whether the node can have completed no round from call until now.
func (e *Endpoint) mustRefuse(call, now time.Duration) bool {
	return e.CutOff.covers(call, now) && int64(call) > e.cuts.excusedUntil.Load()
}
