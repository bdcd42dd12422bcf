package engine

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// A member is caught up by a sweep. If its digest does not match, the owner
// repairs the spans that differ (offer.go), and sweeps again. New accepts flow to the member all the while, in order with the
// rest, so a register that has once been repaired stays current, and the last
// sweep finds the slot as the owner held it when it sent that sweep.

type followerState byte

const (
	// away: it is not heard.
	away followerState = iota
	// resting: its catch-up starts at retryAt.
	resting
	// spared: the same, because it has been left out of a large change.
	spared
	// queued: its catch-up starts when the peer has room for another.
	queued
	// syncing and current members are sent every accept.
	syncing
	current
)

const (
	retryCatchUpAfter = 100 * time.Millisecond
	// spareFor is how long a member may go without a large value. Rewrites within
	// that time are skipped.
	spareFor = 500 * time.Millisecond
	// excuseFor is how long such a member may take to catch up before it is reported as behind.
	excuseFor = 5 * time.Second
	// recallSparedAfter is the wait for a bare majority after which all are asked.
	recallSparedAfter = 20 * time.Millisecond
	// manyReceiptBytes is about 100,000 receipts, which only ids that are used once
	// or tens of thousands of lanes bring to one register.
	manyReceiptBytes = 4 << 20
)

type catchUp struct {
	retryAt time.Duration
	// sweptAt and ranges describe the last sweep, while it is unanswered.
	sweptAt uint64
	ranges  []table.Range
	// todo is what is left to offer.
	todo spans
	// leisurely says that the slot can do without this member meanwhile. Such a
	// catch-up takes turns in the peer's window, and has charged bytes of it.
	leisurely bool
	charged   int
	// guessing says that only what has changed since a ballot is offered. That is
	// tried once, after which guessed is set.
	guessing, guessed bool
	since             table.Ballot
}

func (f *follower) become(state followerState) {
	if f.state == syncing {
		f.peer.catchingUp--
	}
	if state == syncing {
		f.peer.catchingUp++
	}
	if state == away || state == current {
		f.excusedUntil = 0
	}
	f.charge(0)
	f.state, f.catchUp = state, catchUp{}
}

func (n *Node) queueCatchUp(s *slot, f *follower) {
	switch {
	case f.peer == n.self:
	case !f.peer.alive:
		f.become(away)
	case f.state != queued:
		f.become(queued)
		f.peer.backlog = append(f.peer.backlog, s)
	}
}

func (n *Node) retryCatchUp(s *slot, f *follower, after time.Duration) {
	if after == 0 {
		n.queueCatchUp(s, f)
	} else if f.peer != n.self {
		f.become(resting)
		n.retryAfter(s, f, after)
	}
}

func (n *Node) retryAfter(s *slot, f *follower, wait time.Duration) {
	f.retryAt, s.lead.catchingUp = n.awake+wait, true
	n.activate(s)
}

// pumpCatchUps starts catch-ups for the peers that have room. It starts a few in
// each batch, so that their listings do not all come in one.
func (n *Node) pumpCatchUps() {
	const startsInBatch = 8
	for _, p := range n.peerList {
		n.pumpOffers(p)
		room := min(p.catchingUp+startsInBatch, n.limits.CatchUps)
		for len(p.backlog) > 0 && p.catchingUp < room && p.flags&flagStalled == 0 {
			s := p.backlog[0]
			p.backlog = p.backlog[1:]
			if f := s.follower(p); f != nil && f.state == queued {
				n.startCatchUp(s, f)
				f.leisurely = s.lead.serving
			}
		}
	}
}

func (n *Node) startCatchUp(s *slot, f *follower) {
	f.become(syncing)
	n.retryAfter(s, f, giveUpAfter)
	n.sendSweep(s, f)
	if i := s.header.index(f.peer); !s.header.members[i].present() {
		s.lead.steering = true
		n.touchLead(s)
	}
}

// tickCatchUps reports whether any member's catch-up still needs the timers.
func (n *Node) tickCatchUps(s *slot) (waiting bool) {
	for i := range s.lead.followers {
		if f := &s.lead.followers[i]; f.state == resting || f.state == spared || f.state == syncing {
			if waiting = true; n.awake >= f.retryAt {
				n.queueCatchUp(s, f)
			}
		}
	}
	return waiting
}

// sweepFor returns a sweep at the present ballot, with a grant of trust if the
// header that names p's incarnation is chosen.
func (n *Node) sweepFor(s *slot, p *peer) sweep {
	w := sweep{ballot: s.lead.ballot(), digest: s.registers.Digest()}
	if i := s.header.index(p); i >= 0 && s.lead.mayTrust(&s.header.members[i]) {
		w.grant, w.grantee = s.header.members[i].named, s.header.members[i].incarnation
		s.lead.followers[i].granted = true
	}
	return w
}

func (l *lead) mayTrust(m *member) bool {
	chosen := l.chosen > 0 && !(table.Ballot{Epoch: l.epoch, Seq: l.chosen}).Less(m.named)
	return m.named.Epoch != 0 && m.present() && (chosen || m.named == l.founding)
}

func (n *Node) sweepOwn(s *slot) { n.acceptSweep(s, n.sweepFor(s, n.self)) }

func (n *Node) sendSweep(s *slot, f *follower) {
	if f.peer == n.self {
		n.sweepOwn(s)
		return
	}
	if f.state == syncing {
		f.retryAt, f.sweptAt, f.ranges, f.todo = n.awake+giveUpAfter, s.lead.seq, s.registers.Ranges(), nil
	}
	w := n.sweepFor(s, f.peer)
	n.send(f.peer, appendRanges(w.append(n.begin(msgSweep, s.id, s.lead.epoch)), f.ranges))
}

func (n *Node) onDiffers(e envelope, r *wire.Reader) {
	answer, since := r.Bytes(), table.ReadBallot(r)
	s, f := n.answering(e, r)
	if f == nil {
		return
	}
	f.granted = false
	if f.state == current {
		n.queueCatchUp(s, f)
	} else if f.state == syncing && f.sweptAt != 0 {
		marked := make([]bool, len(f.ranges))
		markDiffering(marked, answer)
		if f.todo, f.sweptAt, f.ranges = spansOf(f.ranges, marked), 0, nil; len(f.todo) == 0 {
			n.retryCatchUp(s, f, retryCatchUpAfter)
			return
		}
		if f.peer.memoryFull && f.leisurely && f.guessed && !f.guessing {
			n.retryCatchUp(s, f, retryFullAfter) // It has been offered everything once.
			return
		}
		f.guessing, f.guessed, f.since = f.leisurely && !f.guessed && !f.peer.memoryFull, true, since
		n.offerInTurn(s, f)
	}
}

// worthSkipping reports whether later changes may soon replace a large one. Receipts
// that pile up are not replaced, so a member left out would get them all in one lump.
func (n *Node) worthSkipping(c *table.Change) bool {
	large := func(part table.Part) bool { return len(part.Data) >= n.limits.LargeChange }
	return c.ReceiptBytes < manyReceiptBytes || slices.ContainsFunc(c.Add, large)
}

// spareMinority leaves out of a large change the members that its majority does
// not need: first those that are furthest behind. If it can, it keeps a majority
// without slow links or disks, the owner's included.
func (n *Node) spareMinority(s *slot) {
	l := s.lead
	counts := func(i int) bool { return l.followers[i].state == current && l.followers[i].trusted }
	choosy := s.header.majority(func(i int) bool { return counts(i) && !n.slow(l.followers[i].peer) })
	for !l.steering && !l.leaving {
		slowest := -1
		for k := range l.followers {
			// Starting at a place that depends on the slot spreads the traffic.
			i := (k + int(s.id)) % len(l.followers)
			f := &l.followers[i]
			if f.peer != n.self && f.state == current && (slowest < 0 || n.behind(f, &l.followers[slowest])) {
				slowest = i
			}
		}
		stays := func(i int) bool { return i != slowest && counts(i) && (!choosy || !n.slow(l.followers[i].peer)) }
		if slowest < 0 || !s.header.majority(stays) {
			return
		}
		l.followers[slowest].become(spared)
		l.followers[slowest].excusedUntil = n.awake + excuseFor
		n.retryAfter(s, &l.followers[slowest], spareFor)
	}
}

func (n *Node) slow(p *peer) bool { return p.slow || n.jammed(p) }

func (n *Node) behind(f, other *follower) bool {
	if slow := n.slow(f.peer); slow != n.slow(other.peer) {
		return slow
	}
	return f.stored < other.stored
}

// recallSpared catches up at once the members that were left out.
func (n *Node) recallSpared(s *slot) {
	for i := range s.lead.followers {
		if f := &s.lead.followers[i]; f.state == spared {
			n.startCatchUp(s, f)
		}
	}
}
