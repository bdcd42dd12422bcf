package repair

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file sends large changes to a bare majority at first, which other protocols call
// being thrifty. The rest are caught up later, and so skip the versions in between.

const (
	// spareFor is how long a member may go without a large value.
	spareFor = 500 * time.Millisecond
	// excuseFor is how long such a member may take to catch up before it is reported as behind.
	excuseFor = 5 * time.Second
	// recallAfter is the wait for a bare majority after which a member is asked too, beyond what its link would take for the change.
	recallAfter = 20 * time.Millisecond
	// longChange is a time on one link of which a request cannot afford one for each member. The links may share an uplink.
	longChange = 100 * time.Millisecond
)

// BeforeProposal spares the members that a change of this size can do without.
func (r *Scheduler) BeforeProposal(l *paxos.Leader, c *table.Change, size int) {
	if size < r.limits.LargeChange {
		return
	}
	switch skippable := r.worthSkipping(c); {
	case !skippable && len(*r.jobsOf(l)) == 0:
	case size-droppedBytes(l, c) >= r.limits.LargeChange && !r.takesLong(l, size):
		r.recallSpared(l, timing.Never) // Growth goes to all members, or data could outrun the memory of those left out.
	case skippable && l.Steady():
		r.spareMinority(l, size)
	}
	r.leaveOutBacklogged(l)
}

func (r *Scheduler) takesLong(l *paxos.Leader, size int) bool {
	return !l.Slot().Header().Majority(func(m *quorum.Member) bool { return r.links.Takes(m.Peer, size) < longChange })
}

// leaveOutBacklogged sends no more to the members whose links are far behind, if a majority does without them.
// Such a queue has no other bound in time, and would stop every slot once the member is needed.
func (r *Scheduler) leaveOutBacklogged(l *paxos.Leader) {
	h := l.Slot().Header()
	backlogged := func(p *quorum.Peer) bool {
		return p != r.links.Self() && r.links.Backlogged(p)
	}
	keepsUp := func(m *quorum.Member) bool { return isCurrent(l, m) && !backlogged(m.Peer) }
	for _, m := range h.Members {
		if backlogged(m.Peer) && l.Follower(m.Peer).State != paxos.Behind && h.Majority(keepsUp) {
			l.Spare(m.Peer)
			r.queue(r.jobFor(l, m.Peer))
		}
	}
}

// droppedBytes returns the size of the parts that a change replaces.
func droppedBytes(l *paxos.Leader, c *table.Change) (bytes int) {
	registers := l.Slot().Registers()
	parts := registers.Parts(registers.Get(c.Key))
	for _, id := range c.Drop {
		data, _ := parts.Get(id)
		bytes += len(data)
	}
	return bytes
}

// worthSkipping reports whether a change is large for its value, which later ones may replace.
// A busy register's receipts are many small parts, and catching up on those costs more than it saves.
func (r *Scheduler) worthSkipping(c *table.Change) bool {
	return slices.ContainsFunc(c.Add, func(part table.Part) bool { return len(part.Data) >= r.limits.LargeChange })
}

// spareMinority leaves out first the members that are furthest behind. If it can, it
// keeps a majority without slow links or disks, the owner's included.
func (r *Scheduler) spareMinority(l *paxos.Leader, size int) {
	h := l.Slot().Header()
	choosy := h.Majority(func(m *quorum.Member) bool { return isCurrent(l, m) && !r.slow(m.Peer) })
	for {
		slowest := r.slowest(l, size)
		stays := func(m *quorum.Member) bool {
			return m.Peer != slowest && isCurrent(l, m) && (!choosy || !r.slow(m.Peer))
		}
		if slowest == nil || !h.Majority(stays) {
			return
		}
		l.Spare(slowest)
		j := r.jobFor(l, slowest)
		j.excusedUntil, j.takes = r.clock.Awake+excuseFor, r.links.Takes(slowest, size)
		r.rest(j, spared, spareFor)
	}
}

// slowest returns the current member that is furthest behind, or nil.
func (r *Scheduler) slowest(l *paxos.Leader, size int) (slowest *quorum.Peer) {
	members := l.Slot().Header().Members
	for k := range members {
		// Starting at a place that depends on the slot spreads the traffic.
		p := members[(k+int(l.Slot().ID()))%len(members)].Peer
		if p != r.links.Self() && l.Follower(p).State == paxos.Current && (slowest == nil || r.behind(l, p, slowest, size)) {
			slowest = p
		}
	}
	return slowest
}

func (r *Scheduler) slow(p *quorum.Peer) bool {
	return p.Suspect || r.links.Health.Slow(p) || r.links.Jammed(p)
}

func (r *Scheduler) behind(l *paxos.Leader, p, other *quorum.Peer, size int) bool {
	if r.slow(p) != r.slow(other) {
		return r.slow(p)
	}
	if longer := r.links.Takes(p, size) - r.links.Takes(other, size); longer.Abs() >= recallAfter {
		return longer > 0
	}
	return l.Follower(p).Stored < l.Follower(other).Stored
}

// recallSpared catches up at once the members that were left out, but for those whose links would take longer than the given time.
func (r *Scheduler) recallSpared(l *paxos.Leader, within time.Duration) {
	for _, j := range *r.jobsOf(l) {
		if j.state == spared && j.takes <= within {
			r.start(j, urgent)
		}
	}
}

// Spared reports whether a member has just been left out of a large change, and is otherwise current.
func (r *Scheduler) Spared(l *paxos.Leader, p *quorum.Peer) bool {
	j := r.find(l, p)
	return j != nil && j.state == spared
}

// Excused reports whether a member lags only because it was spared a short while ago.
func (r *Scheduler) Excused(l *paxos.Leader, p *quorum.Peer) bool {
	j := r.find(l, p)
	return j != nil && r.clock.Awake < j.excusedUntil
}
