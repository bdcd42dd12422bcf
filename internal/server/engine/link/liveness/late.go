package liveness

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file takes the slots from a node that works, but answers late.
//
// A node *complains* to a neighbour that usually lags far more than a majority without it ever does. So none complains
// if all are slow, if it is slow itself, or if the majority needs that neighbour. A node that the complaints leave
// without a majority is *benched*: it gives up its slots, and is given none. One bad link thus benches neither end.
// A node that is only overloaded gives up a part of its slots instead: see rebalance.Burden.

const (
	// A neighbour is late if its usual lag is more than harmlessLag beyond lateFactor times the majority's occasional one.
	// An owner whose core is merely full must stay well under that.
	harmlessLag = 25 * time.Millisecond
	lateFactor  = 3
	// It is late too if it has stalled twice, by resendLag beyond lateFactor times the majority's worst lag. A lost packet
	// takes longer than that, and losses at random can leave half of the windows alone for many seconds.
	resendLag = 150 * time.Millisecond
	// For one that is benched the occasional lag counts, and so it does for a trial while its slots return.
	trial = 10 * time.Second
	// A complaint is repeated seldom, since the link may be full.
	complainEvery  = 400 * time.Millisecond
	complaintLasts = time.Second
	// A node may be late only while it owns slots. So it stays benched for a term after the
	// last complaint, and termGrowth times as long each time that it relapses during its trial.
	shortestTerm, longestTerm = 5 * time.Second, 80 * time.Second
	termGrowth                = 4
)

// complaints are those between this node and one neighbour.
type complaints struct {
	// late says that this node has cause for one, of which the next is due at complainAt.
	late       bool
	complainAt time.Duration
	// trialEnds is set while the peer is benched, and for a while after.
	trialEnds time.Duration
	// hopeless says that no request could wait for the peer either. It may not even read complaints in time, and counts as silent.
	hopeless bool
	// complainsUntil is set by the peer's own.
	complainsUntil time.Duration
}

// bench is this node's standing.
type bench struct {
	benched bool
	// term is how long that outlasts the complaints, which is until termEnds.
	term, termEnds time.Duration
}

// couldOwn reports whether a neighbour could stand in for a late node. It must have been alive for long enough to tell.
func (d *Detector) couldOwn(p *quorum.Peer) bool {
	c := d.of(p)
	return p.Alive && d.clock.Awake-c.since >= lagWindows/2*lagWindow && !c.flags.Has(frame.Unfit)
}

func (d *Detector) findLate(neighbours []*quorum.Peer) {
	majority := d.ofMajority(neighbours, func(p *quorum.Peer) (time.Duration, bool) { return d.of(p).occasional(), d.couldOwn(p) })
	// On a link at rest the wait for a heartbeat hides most lag, so without round trips only busy nodes would seem late.
	trips := d.ofMajority(neighbours, func(p *quorum.Peer) (time.Duration, bool) { return d.pacer.Usual(p) - d.path(p), d.couldOwn(p) })
	// Where all wait for CPUs, the busiest waits most often, and so would any that took its slots.
	excessive := func(lag time.Duration) bool {
		return (lag-harmlessLag)/lateFactor > max(majority, trips) && lag > d.clock.Starved()
	}
	worst := d.ofMajority(neighbours, func(p *quorum.Peer) (time.Duration, bool) { return d.of(p).worst(), d.couldOwn(p) })
	stutters := func(p *quorum.Peer) bool {
		return worst != timing.Never && d.of(p).stalls(d.window, d.path(p)+d.clock.Starved()+resendLag+lateFactor*max(worst, trips)) > 1
	}
	for _, p := range neighbours {
		c, now := d.of(p), d.clock.Awake
		c.late = excessive(c.usual()) || stutters(p) || now < c.trialEnds && excessive(c.occasional())
		if c.flags.Has(frame.Unfit) && (c.late || now < c.trialEnds) {
			// Without an owner's work, it has no reason to lag at all.
			c.late, c.trialEnds = c.late || c.usual()/lateFactor > majority, now+trial
		}
		c.hopeless = c.late && d.unanswered(p) >= timing.AnswerWithin
	}
}

// Complain reports whether a peer is due a complaint, which then counts as sent.
func (d *Detector) Complain(p *quorum.Peer) bool {
	c := d.of(p)
	due := c.late && d.clock.Awake >= c.complainAt
	if due {
		c.complainAt = d.clock.Awake + complainEvery
	}
	return due
}

// Complained takes a peer's complaint.
func (d *Detector) Complained(p *quorum.Peer) {
	d.of(p).complainsUntil = d.clock.Awake + complaintLasts
}

func (d *Detector) heedComplaints(neighbours []*quorum.Peer) {
	b, now := &d.bench, d.clock.Awake
	complains := func(p *quorum.Peer) bool { return now < d.of(p).complainsUntil }
	// Random losses come seldom on some links. Once one complaint has shown on which side the fault is, one stall is enough on the others.
	stalled := func(p *quorum.Peer) bool { return d.of(p).worst() > resendLag+d.clock.Starved() }
	content := func(p *quorum.Peer) (time.Duration, bool) { return 0, p.Alive && !complains(p) && !stalled(p) }
	if !slices.ContainsFunc(neighbours, complains) || d.ofMajority(neighbours, content) != timing.Never {
		b.benched = now < b.termEnds && d.dispensable(neighbours)
		return
	}
	b.benched = true
	b.serve(now)
}

// serve starts a term, or the present one anew.
func (b *bench) serve(now time.Duration) {
	if now >= b.termEnds+trial {
		b.term = 0
	}
	if now >= b.termEnds {
		b.term = min(max(termGrowth*b.term, shortestTerm), longestTerm)
	}
	b.termEnds = now + b.term
}

// dispensable reports whether the neighbours that could own slots are a majority without this node.
func (d *Detector) dispensable(neighbours []*quorum.Peer) bool {
	margin := -d.weight(d.self)
	for _, p := range neighbours {
		if d.couldOwn(p) {
			margin += d.weight(p)
		} else {
			margin -= d.weight(p)
		}
	}
	return margin > 0
}

// Benched reports whether this node should own nothing, because it has answered late.
func (d *Detector) Benched() bool { return d.bench.benched }
