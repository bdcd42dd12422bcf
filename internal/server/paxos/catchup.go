package paxos

import (
	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// A member is caught up by a sweep. If its digest does not match, the owner repairs the
// spans that differ, a page at a time, and sweeps again. New accepts flow to the member
// all the while, in order with the rest. So a register that has once been repaired stays
// current, and the last sweep finds the slot as the owner held it when it sent that sweep.
// The caller says when each catch-up starts, and when each page goes.

// FollowerState says what a member is sent.
type FollowerState byte

const (
	// Behind members are sent no accepts.
	Behind FollowerState = iota
	// Syncing members are being caught up.
	Syncing
	// Current members have missed nothing, as far as the owner knows.
	Current
)

// Follower is what the owner knows of a member.
type Follower struct {
	State   FollowerState
	Trusted bool
	// Stored is the seq through which it has everything on disk.
	Stored uint64
}

// Follower describes a member that is alive. Any other peer is behind.
func (l *Leader) Follower(p *quorum.Peer) Follower {
	if f := l.follower(p); f != nil && p.Alive {
		if f.matched && l.chosen > 0 { // Its answer may have been counted by a cohort alone.
			return Follower{f.state, f.trusted, max(f.stored, adoptionSeq)}
		}
		return Follower{f.state, f.trusted, f.stored}
	}
	return Follower{}
}

// Lacks reports whether a member is behind, or its catch-up has found a difference.
func (l *Leader) Lacks(p *quorum.Peer) bool {
	f := l.follower(p)
	return f.state == Behind || f.catchUp != nil && (f.catchUp.guessing || f.catchUp.listedAll)
}

type catchUp struct {
	// sweptAt and ranges describe the last sweep, while it is unanswered.
	sweptAt uint64
	ranges  []table.Range
	// todo is what is left to offer.
	todo delta.Spans
	// guessing says that only what has changed since a ballot is offered. If that proves
	// too little, the sweep fails and everything is listed.
	mayGuess, guessing bool
	// listedAll says that the member has been offered everything.
	listedAll bool
	since     table.Ballot
}

// arrears is what a takeover has found a member to lack: states in some spans, and probably
// only those after the ballot since.
type arrears struct {
	spans delta.Spans
	since table.Ballot
	// patches, unless nil, are those states as of adoptionSeq.
	patches msg.Patches
}

// leaveBehind stops sending accepts to a member that has missed some.
func (l *Leader) leaveBehind(f *follower, why Reason) {
	if f.peer != l.slot.node.self {
		f.state, f.catchUp = Behind, nil
		l.regroup()
		l.emit(Lagging, f.peer, why)
	}
}

// Spare stops sending accepts to a member, until CatchUp.
func (l *Leader) Spare(p *quorum.Peer) {
	f := l.follower(p)
	f.state, f.catchUp = Behind, nil
	l.regroup()
}

// CatchUp starts a member's catch-up afresh.
func (l *Leader) CatchUp(p *quorum.Peer, mayGuess bool) {
	f := l.follower(p)
	f.state, f.catchUp = Syncing, &catchUp{mayGuess: mayGuess}
	l.regroup()
	switch owed := f.arrears; {
	case owed == nil:
		l.sweep(f)
	case owed.patches != nil && l.seq == adoptionSeq:
		l.sweepAfter(f, owed.patches)
	case p.Full():
		l.sweep(f)
	default:
		// It is known to differ, so skip the sweep that would take a round trip to show that.
		f.catchUp = &catchUp{todo: owed.spans, guessing: true, since: owed.since}
		l.emit(PageDue, p, 0)
	}
	f.arrears = nil
	l.enlist(f)
}

// sweep sends an accept of the whole slot at the present ballot, with a grant of trust if one is due.
func (l *Leader) sweep(f *follower) { l.sweepAfter(f, nil) }

// sweepAfter is a sweep that first brings some states, which must be those held now.
func (l *Leader) sweepAfter(f *follower, patches msg.Patches) {
	s := l.slot
	m := &l.out.sweep
	*m = msg.Sweep{Seq: l.seq, Digest: s.registers.Digest(), Patches: patches}
	if member := l.member(f); l.mayTrust(member) {
		m.Grant, m.Grantee, f.granted = member.Named, member.Incarnation, true
	}
	if f.peer == s.node.self {
		if s.acceptSweep(l.epoch, m) {
			s.oweAck(f.peer)
		}
		return
	}
	if c := f.catchUp; c != nil {
		c.sweptAt, c.ranges, c.todo = l.seq, s.registers.Ranges(), nil
		m.Ranges = c.ranges
	}
	s.send(f.peer, l.epoch, m)
}

// SweepTombstones lets the members forget removed registers. One that is away need
// not be waited for: the floors of the others speak for those registers.
func (l *Leader) SweepTombstones() {
	for i := range l.followers {
		if f := &l.followers[i]; f.state == Current {
			l.sweep(f)
		}
	}
}

// noteSwept ends a catch-up whose last sweep is on the member's disk.
func (l *Leader) noteSwept(f *follower, through uint64) {
	if c := f.catchUp; c != nil && c.sweptAt != 0 && through >= c.sweptAt {
		f.state, f.catchUp = Current, nil
		l.regroup()
		l.emit(CatchUpEnded, f.peer, 0)
	}
}

func (l *Leader) onDiffers(f *follower, m *msg.Differs) {
	f.granted = false
	c := f.catchUp
	if f.state == Current {
		l.leaveBehind(f, Interrupted)
	}
	if c == nil || c.sweptAt == 0 {
		return
	}
	marks := make(delta.Marks, len(c.ranges))
	marks.Add(m.Marks)
	noRoom, guess := c.listedAll && (f.peer.Full() || m.Declined), c.mayGuess && !f.peer.Full()
	*c = catchUp{todo: marks.Spans(c.ranges), guessing: guess, listedAll: !guess, since: m.Since}
	switch {
	case noRoom && m.Busy:
		l.leaveBehind(f, DiskBusy)
	case noRoom || len(c.todo) == 0:
		l.leaveBehind(f, Refused)
	default:
		l.emit(PageDue, f.peer, 0)
	}
}

// Offer answers the event PageDue, and returns about how many bytes that sets on their way.
func (l *Leader) Offer(p *quorum.Peer) (bytes int) {
	s, f := l.slot, l.follower(p)
	if f == nil || f.catchUp == nil || len(f.catchUp.todo) == 0 {
		return 0
	}
	c, limits := f.catchUp, s.node.limits.Page
	m := msg.Offer{Seq: l.seq, Complete: !c.guessing}
	if c.guessing {
		push := func(key []byte) { l.repair(f, delta.Want{Key: key, Within: delta.AllIDs}) }
		m.Page = delta.ListSince(&s.registers, s.hard.floor, c.since, c.todo[0], limits, push)
	} else {
		m.Page = delta.List(&s.registers, s.hard.floor, c.todo[0], limits)
	}
	if c.guessing && len(m.Page.Entries) == 0 && len(c.todo) == 1 && m.Page.To == c.todo[0].To {
		l.sweep(f)
	} else {
		s.send(p, l.epoch, &m)
	}
	return min(m.Page.Size, limits.Bytes)
}

func (l *Leader) onWants(f *follower, m *msg.Wants) {
	c := f.catchUp
	if c == nil || len(c.todo) == 0 || c.todo[0].From != m.Span.From {
		return
	}
	done := m.Span.To
	for _, w := range m.Wants {
		if !l.repair(f, w) {
			// The next offer starts at this register, and so asks about its next page.
			done = min(max(table.PositionOf(w.Key), m.Span.From), m.Span.To)
			break
		}
	}
	c.todo = c.todo.After(done)
	if len(c.todo) > 0 {
		l.emit(PageDue, f.peer, 0)
	} else {
		l.sweep(f)
		l.emit(PagesSent, f.peer, 0)
	}
}

// repair answers a want with an accept at the present ballot, and reports whether one page was enough.
func (l *Leader) repair(f *follower, w delta.Want) bool {
	m := &l.out.repair
	defer m.State.Reset() // It points into the table.
	if l.slot.supply(w, &m.Page); !m.Left.Empty() && f.voucher.usesDraft() {
		return false
	}
	m.State.Ballot = l.ballot()
	m.Chosen = l.chosenForAll()
	l.slot.send(f.peer, l.epoch, m)
	if m.Left.Empty() {
		l.slot.node.Stats.CatchUps++
	}
	return m.Left.Empty()
}
