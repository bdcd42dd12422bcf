package sim

import "github.com/regrid/regrid/internal/check/history"

// In a run with chains, an operation's first attempt may name the one that its client has just made for the key.
// The choices go by the ids, and draw no random number.

// firstChainSeed leaves the course of earlier seeds as it was recorded. From it on, every other seed has chains.
const firstChainSeed = 500_000_000

// sendNew makes an operation's first attempt. With chains, some are left for a later turn, as if refused on their way.
func (c *client) sendNew(o *operation) {
	if !c.profile.chains || !o.isSingleUse() {
		c.send(o, false)
		return
	}
	if n := len(c.issued); n > 1 && o.mayFollow(c.issued[n-2]) {
		o.follows = c.issued[n-2]
		o.id.After, o.id.AfterAny = o.follows.id.Lane, o.id.Lane%2 == 0
	}
	if o.follows != nil || o.id.Lane%4 != 0 {
		c.send(o, false)
	}
	o.id.After, o.id.AfterAny = 0, false
}

func (o *operation) isSingleUse() bool { return o.number != 0 && o.lane == nil }

func (o *operation) mayFollow(earlier *operation) bool {
	return earlier.isSingleUse() && earlier.key == o.key && earlier.id.Time == o.id.Time
}

// checkChain goes by an operation whose only attempt was the chained one.
func (a *attempt) checkChain(outcome history.Outcome) {
	w := a.client.world
	a.closed = a.closed || outcome == history.NotApplied
	if a.follows != nil && a.attempts == 1 && outcome == history.OK {
		a.follows.followed = true
		w.totals.Chained++
	}
	for _, o := range []*operation{a.operation, a.follows} {
		if o != nil && o.followed && (o.attempts == 0 || o.closed && !w.overwhelmed) {
			w.failf("%w: a chained write has run without id %d before it", ErrUnsafe, o.number)
		}
	}
}
