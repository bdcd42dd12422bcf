package pacing

import (
	"cmp"
	"time"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file remembers that chores have met a long queue on the way to a peer. Such a queue ends links,
// and a new link would take it for the path's length. So what is known here outlasts them.

const (
	// A link is congested from when longQueue has stood while it had chores, until it has shown none for congestionLasts.
	longQueue       = 150 * time.Millisecond
	congestionLasts = 10 * time.Second
	// A delay that no frame has beaten in two spans of drainSpan is a longer path.
	drainSpan = 15 * time.Second
)

// congestion has its times by Clock.Awake.
type congestion struct {
	until time.Duration
	// least has the least round trips of the span that ends at spanEnd, and of the one before.
	least   [2]time.Duration
	spanEnd time.Duration
}

func (c *congestion) drained() time.Duration { return min(c.least[0], c.least[1]) }

func (l *link) judgeCongestion(trip, now, starved time.Duration) {
	c := &l.congestion
	if now >= c.spanEnd {
		c.least, c.spanEnd = [2]time.Duration{trip, cmp.Or(c.least[0], trip)}, now+drainSpan
	}
	c.least[0] = min(c.least[0], trip)
	long := c.drained() + starved + longQueue
	begins := l.standing >= long && trip >= l.standing+fullQueue // The delay of a path that has grown stays level.
	if l.credit.charges.Len() > 0 && (begins || now < c.until && trip >= long) {
		c.until = now + congestionLasts
	}
}

// Congested reports whether chores have lately met a long queue on any link to the peer.
func (pc *Pacer) Congested(p *quorum.Peer) bool { return pc.clock.Awake < pc.of(p).congestion.until }
