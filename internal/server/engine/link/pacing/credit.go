package pacing

import (
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file paces chores: the campaigns, catch-ups, moves and hand-overs that no request awaits. A chore is
// charged to each member's link as it starts, and the charge ends after as many round trips with that member as
// a chore takes. So chores go only as fast as the link drains, and a delay cannot make more work that adds to it.

const (
	// choreTrips is how many round trips that is.
	choreTrips = 4
	// A link's window for chores starts at what it carries in its round trip and 2*freeQueue: at the rate
	// of its present traffic, or at firstRate bytes a second if that is more.
	firstRate               = 128 << 10
	leastCredit, mostCredit = 2 << 10, 1 << 20
	// It grows while a round trip has less than freeQueue of queue. It halves, once in a round trip, if all have
	// had fullQueue of late. A peer that waits for a CPU has long round trips too, but seldom only those.
	freeQueue, fullQueue = 15 * time.Millisecond, 50 * time.Millisecond
	// Once a link has shown a queue, only bytes that have come earn growth.
	// A chore may use a link long after its start, and until then a thin one shows no queue either.
	earnedPerByte = 4
)

// credit is a link's account. Each of the node's shards has an equal part of the window, so that none waits for all the others.
type credit struct {
	charges fifo.Queue[charge]
	owed    [msg.Series]int
	window  int
	flow    flow
	// earned bounds the window's growth.
	earned int
	// These are by Clock.Awake.
	cutAt, chargedAt time.Duration
}

type charge struct {
	at           time.Duration
	shard, bytes int
	// trips counts those that have ended.
	trips int
	// pressing says that the window was what limited its shard.
	pressing bool
}

// flow counts the bytes of a link's frames, in this span of an idle tick and in the last.
type flow struct {
	span          time.Duration
	present, last [2]int
}

func (f *flow) advance(now time.Duration) {
	switch span := now / timing.IdleTick; span - f.span {
	case 0:
	case 1:
		*f = flow{span: span, last: f.present}
	default:
		*f = flow{span: span}
	}
}

// Count takes the size of a frame that is sent to a peer, or of one from it.
func (pc *Pacer) Count(p *quorum.Peer, sent, received int) {
	c := &pc.of(p).credit
	c.earned += earnedPerByte * received
	f := &c.flow
	f.advance(pc.clock.Awake)
	f.present[0], f.present[1] = f.present[0]+sent, f.present[1]+received
}

// provenRate returns the bytes a second that a link has just carried both ways, if it shows no queue.
func (l *link) provenRate(now time.Duration) int {
	f := &l.credit.flow
	if f.advance(now); l.standing-l.base >= freeQueue {
		return 0
	}
	return min(f.last[0], f.last[1]) * int(time.Second/timing.IdleTick)
}

// Credit returns the bytes for which one of so many shards may start chores that involve a peer. It always may start one.
func (pc *Pacer) Credit(p *quorum.Peer, shard, shards int) int {
	l, now := pc.of(p), pc.clock.Awake
	c := &l.credit
	if c.window == 0 || c.charges.Len() == 0 && now-c.chargedAt > timing.GiveUpAfter { // The link may have changed since.
		c.window = min(int((l.base+2*freeQueue).Seconds()*float64(max(firstRate, l.provenRate(now)))), mostCredit)
		c.earned = mostCredit
	}
	// Waits for a CPU lengthen each of a chore's round trips, and the link carries on meanwhile.
	return max(c.window, int(pc.clock.Crowded().Seconds()*firstRate))/shards - c.owed[shard]
}

// Charge follows Credit. Work that a request awaits takes it too, but never waits for it.
func (pc *Pacer) Charge(p *quorum.Peer, shard, shards, bytes int) {
	c, now := &pc.of(p).credit, pc.clock.Awake
	c.owed[shard], c.chargedAt = c.owed[shard]+bytes, now
	pressing := 2*c.owed[shard]*shards >= c.window
	if last := c.charges.Len() - 1; last >= 0 && c.charges.Nth(last).at == now && c.charges.Nth(last).shard == shard && c.charges.Nth(last).trips == 0 {
		c.charges.Nth(last).bytes += bytes
		c.charges.Nth(last).pressing = pressing
	} else {
		c.charges.Push(charge{at: now, shard: shard, bytes: bytes, pressing: pressing})
	}
}

// settle follows each frame from the peer. What this node's own pauses explain is no queue: nodes that are
// short of CPU pay for each waking whatever it does, and so need larger batches and not smaller ones.
func (l *link) settle(trip, now, starved time.Duration) {
	c, base := &l.credit, l.base+starved
	if trip-base >= freeQueue {
		c.earned = 0
	}
	for c.charges.Len() > 0 && c.charges.Nth(0).at < l.receipts.answered {
		paid := c.charges.Pop()
		switch {
		case trip-base < freeQueue && paid.pressing:
			growth := min(paid.bytes/2, c.earned)
			c.window, c.earned = min(c.window+growth, mostCredit), c.earned-growth
		case l.standing-base >= fullQueue && paid.at > c.cutAt:
			c.window, c.cutAt = max(c.window/2, leastCredit), now
		}
		if paid.at, paid.trips = now, paid.trips+1; paid.trips < choreTrips {
			c.charges.Push(paid)
		} else {
			c.owed[paid.shard] -= paid.bytes
		}
	}
}
