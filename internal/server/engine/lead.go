package engine

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// lead is one tenure as a slot's owner. The states that the owner holds are
// those of its own acceptor, always exactly as of ballot (epoch, seq).
type lead struct {
	epoch uint32
	// seq is the last that was proposed. Up to chosen, a trusted majority has
	// stored every state. Up to round confirmed, one has seen no higher epoch.
	seq, chosen, confirmed uint64
	// followers has one entry for each member of the header, in its order.
	followers []follower

	// serving is set once the takeover's sweep is chosen, and leaving once no
	// more operations are taken.
	serving, leaving bool
	successor        *peer

	// open gathers this batch's replies; first to last await their majorities.
	open, first, last *round
	// repliedAt is seq as of the last reply made; asked is the last round of confirms.
	repliedAt, asked uint64
	// catchingUp is set if some follower may be waiting for its retryAt.
	touched, active, catchingUp bool
	progressAt                  time.Duration

	// headerSeq is the last write of the header.
	headerSeq uint64
	// founding is the ballot of the header that a takeover with no trusted majority wrote.
	// The incarnations named there may be trusted at once.
	founding table.Ballot
	// steering says that a change of the header is under way.
	steering bool
	moving   bool
	// departed are former members, to be told so once the header is chosen.
	departed []*peer

	startedAt, tidyAt, signpostedAt time.Duration
	// unswept says that the slot holds tombstones.
	unswept    bool
	operations uint64
	watches    map[string][]*watch
	deferred   map[string]*queue
}

func (l *lead) ballot() table.Ballot { return table.Ballot{Epoch: l.epoch, Seq: l.seq} }

// nextBallot uses up a seq.
func (l *lead) nextBallot() table.Ballot {
	l.seq++
	return l.ballot()
}

func (l *lead) admits() bool { return l != nil && l.serving && !l.leaving }

func (l *lead) settled() bool { return l.first == nil && l.open == nil && l.chosen == l.seq }

// follower is the owner's view of a member, which may be the owner itself.
type follower struct {
	peer  *peer
	state followerState
	// trusted says whether its last answer counted toward a majority.
	trusted bool
	// granted says that it has been sent the trust that it is due.
	granted bool
	// rejects says that it has promised a higher epoch.
	rejects bool
	// stored and confirmed are its answers so far.
	stored, confirmed uint64
	// excusedUntil is set from when it is spared until it is caught up, or lost.
	excusedUntil time.Duration
	catchUp
}

func (s *slot) follower(p *peer) *follower {
	if s != nil && s.lead != nil {
		for i := range s.lead.followers {
			if f := &s.lead.followers[i]; f.peer == p {
				return f
			}
		}
	}
	return nil
}

// answering returns the slot and member that an answer is from, if this node
// still leads the epoch that it is for.
func (n *Node) answering(e envelope, r *wire.Reader) (*slot, *follower) {
	s := n.slots[e.slot]
	if r.Err() != nil || s == nil || s.lead == nil || s.lead.epoch != e.epoch || !e.from.alive {
		return nil, nil
	}
	return s, s.follower(e.from)
}

// beginTenure follows a campaign that has gathered the latest state of every
// register. Nothing is served until a trusted majority has accepted the sweep.
func (n *Node) beginTenure(s *slot, c *campaign) {
	l := &lead{epoch: c.epoch, seq: adoptionSeq, startedAt: n.awake, tidyAt: n.now + tidyRest}
	s.lead = l
	n.setCampaign(s, nil)
	n.stats.OwnedSlots++
	n.matchFollowers(s)
	for _, el := range c.electors {
		if s.header.index(el.peer) < 0 {
			l.departed = append(l.departed, el.peer)
		}
	}
	if c.basis != byTrust {
		l.founding = table.Ballot{Epoch: l.epoch, Seq: l.seq + 1}
		n.proposeHeader(s, n.refoundedHeader(s, c))
	}
	n.sweepOwn(s)
	for i := range l.followers {
		if f, m := &l.followers[i], &s.header.members[i]; f.peer != n.self && m.present() {
			n.startCatchUp(s, f)
		} else {
			n.queueCatchUp(s, f)
		}
	}
	n.activate(s)
}

// matchFollowers makes the followers those of the header.
func (n *Node) matchFollowers(s *slot) {
	l := s.lead
	followers := make([]follower, len(s.header.members))
	for i, m := range s.header.members {
		if f := s.follower(m.peer); f != nil {
			followers[i] = *f
		} else if followers[i].peer = m.peer; m.peer == n.self {
			followers[i].state = current
		}
	}
	for i := range l.followers {
		if f := &l.followers[i]; s.header.index(f.peer) < 0 {
			f.become(away)
			l.departed = append(l.departed, f.peer)
		}
	}
	l.followers = followers
}

// proposeHeader writes the header. Its members decide every majority from now on.
func (n *Node) proposeHeader(s *slot, h header) {
	l := s.lead
	for i := range h.members {
		m := &h.members[i]
		if m.named.Epoch == 0 && m.incarnation != 0 {
			m.named = table.Ballot{Epoch: l.epoch, Seq: l.seq + 1}
			if f := s.follower(m.peer); f != nil {
				f.trusted, f.granted = false, false
			}
		}
	}
	n.setHeader(s, h)
	n.matchFollowers(s)
	n.change.Reset()
	n.change.Key, n.change.Head = headerKey, h.append(nil)
	n.propose(s, &n.change, l.seq)
	l.headerSeq, l.steering = l.seq, true
}

func (n *Node) onAccepted(e envelope, r *wire.Reader) {
	through, grant := r.Uvarint(), table.ReadBallot(r)
	s, f := n.answering(e, r)
	if f == nil || through > s.lead.seq {
		return
	}
	if through == 0 {
		if f.state == current {
			n.retryCatchUp(s, f, 0)
		}
		return
	}
	l, counted := s.lead, f.trusted
	f.stored, f.trusted, f.rejects = max(f.stored, through), s.trusts(f, grant), false
	l.steering = l.steering || !f.trusted
	if f.state == syncing && f.sweptAt != 0 && through >= f.sweptAt {
		f.become(current)
	}
	if f.trusted && !counted && l.confirmed < l.asked {
		n.askToConfirm(s) // the majority may now depend on this member
	}
	chosen := l.chosen
	if through > chosen {
		chosen = s.header.reached(chosen, func(i int) uint64 { return l.followers[i].counted(l.followers[i].stored) })
	}
	n.advance(s, chosen, l.confirmed)
}

func (s *slot) trusts(f *follower, grant table.Ballot) bool {
	return s.header.members[s.header.index(f.peer)].trusts(grant)
}

func (n *Node) onConfirmed(e envelope, r *wire.Reader) {
	round, grant := r.Uvarint(), table.ReadBallot(r)
	s, f := n.answering(e, r)
	if f == nil || round <= s.lead.confirmed || round > s.lead.asked {
		return
	}
	// The grant is checked for this very answer: one that was given before the
	// member became trusted must not count later.
	if s.trusts(f, grant) {
		f.confirmed = max(f.confirmed, round)
		n.advance(s, s.lead.chosen, s.confirmedRound())
	}
}

func (s *slot) confirmedRound() uint64 {
	l := s.lead
	return s.header.reached(l.confirmed, func(i int) uint64 { return l.followers[i].counted(l.followers[i].confirmed) })
}

func (f *follower) counted(answer uint64) uint64 {
	if f.trusted {
		return answer
	}
	return 0
}

// advance acts on what a majority has now answered.
func (n *Node) advance(s *slot, chosen, confirmed uint64) {
	l := s.lead
	if chosen > l.chosen || confirmed > l.confirmed {
		if chosen > l.chosen || chosen == l.seq { // Confirms must not hide a write that is stuck.
			l.progressAt = n.awake
		}
		l.chosen, l.confirmed = chosen, confirmed
		if !l.serving && chosen > 0 {
			n.beginServing(s)
		}
		n.release(s)
	}
	if l.steering || l.leaving {
		n.steer(s)
	}
}

func (n *Node) beginServing(s *slot) {
	s.lead.serving, s.lead.steering = true, true
	n.stats.Takeovers++
	s.vacancy.end()
	s.vacancy.leeway = leeway{}
	n.setServed(s, true)
	n.tidyBy(s.lead, s.lead.tidyAt)
	n.steerNextLap()
	n.learnOwner(s.id, n.self, s.lead.epoch, n.self)
	for _, m := range s.header.members {
		if m.peer != n.self {
			n.announce(s, m.peer)
		}
	}
}

func (n *Node) announce(s *slot, to *peer) {
	if s.lead.admits() {
		n.tellOwner(to, s.id, n.self, s.lead.epoch)
	}
}

// onReject learns of a higher promise. If its holder got as far as a sweep, it
// owns the slot. If it is gone, its campaign failed, and this owner prepares again.
func (n *Node) onReject(e envelope, r *wire.Reader) {
	promise, sweptEpoch, rivalHeard := r.Uint32(), r.Uint32(), r.Bool()
	s, _ := n.answering(e, r)
	switch {
	case s == nil:
		if s = n.slots[e.slot]; r.Err() == nil && s != nil && s.campaign != nil && s.campaign.epoch == e.epoch {
			n.failCampaign(s)
		}
		return
	case sweptEpoch > e.epoch && rivalHeard:
		n.stepDown(s, 0)
		return
	case !rivalHeard && !s.lead.leaving:
		s.vacancy.highestPromise = max(s.vacancy.highestPromise, promise)
		n.handOver(s, n.self)
	}
	if f := s.follower(e.from); f != nil {
		f.rejects = true
		n.retryCatchUp(s, f, retryCatchUpAfter)
		n.checkMajority(s)
	}
}

func (n *Node) loseFollower(s *slot, f *follower) {
	f.become(away)
	*f = follower{peer: f.peer}
	n.checkMajority(s)
}

// checkMajority steps down if no trusted majority can answer any more.
func (n *Node) checkMajority(s *slot) {
	l := s.lead
	if !s.header.majority(func(i int) bool { return s.header.members[i].present() && !l.followers[i].rejects }) {
		n.stepDown(s, 0)
		return
	}
	n.recallSpared(s)
}

// handOver stops taking operations, and resigns once those taken are answered.
func (n *Node) handOver(s *slot, successor *peer) {
	n.sealAll()
	s.lead.leaving, s.lead.successor = true, successor
	n.forgetOwner(s.id, s.lead.epoch)
	n.releaseWatches(s)
	n.releaseDeferred(s.lead)
	n.touchLead(s)
}

// stepDown ends this node's tenure, if it has one. Operations that have run and
// are not chosen may yet be finished by the next owner.
func (n *Node) stepDown(s *slot, successor NodeID) {
	l := s.lead
	if l == nil {
		return
	}
	n.sealAll()
	n.abortRounds(l)
	n.releaseWatches(s)
	n.releaseDeferred(s.lead)
	n.setMoving(l, false)
	s.lead = nil
	n.stats.OwnedSlots--
	n.forgetOwner(s.id, l.epoch)
	for i := range l.followers {
		l.followers[i].become(away)
		if p := l.followers[i].peer; p != n.self {
			n.sendResign(p, s, l.epoch, successor)
		}
	}
	for _, p := range l.departed {
		if p != n.self {
			n.sendResign(p, s, l.epoch, 0)
		}
	}
	n.vacate(s, l.epoch, successor)
}

func (n *Node) sendResign(to *peer, s *slot, epoch uint32, successor NodeID) {
	n.send(to, binary.LittleEndian.AppendUint64(n.begin(msgResign, s.id, epoch), uint64(successor)))
}

// activate puts a lead under the watch of the timers.
func (n *Node) activate(s *slot) {
	if l := s.lead; !l.active {
		l.active, l.progressAt = true, n.awake
		n.proposer.active = append(n.proposer.active, tenure{s, l})
	}
}

type tenure struct {
	slot *slot
	lead *lead
}

// tickLeads looks at the slots that await some answer.
func (n *Node) tickLeads() {
	// Under load thousands are active, and none has a timer finer than this.
	if n.awake < n.proposer.nextTick {
		return
	}
	n.proposer.nextTick = n.awake + recallSparedAfter/2
	for i := 0; i < len(n.proposer.active); i++ {
		if t := n.proposer.active[i]; t.slot.lead == t.lead {
			n.tickLead(t.slot, t.lead)
		}
	}
	n.proposer.active = slices.DeleteFunc(n.proposer.active, func(t tenure) bool {
		return !t.lead.active || t.slot.lead != t.lead
	})
}

func (n *Node) tickLead(s *slot, l *lead) {
	l.catchingUp = l.catchingUp && n.tickCatchUps(s)
	l.active = l.catchingUp
	switch waited := n.awake - l.progressAt; {
	case l.settled():
		l.progressAt = n.awake
	case waited >= n.slowed(giveUpAfter):
		n.stepDown(s, 0)
	case waited >= recallSparedAfter:
		n.recallSpared(s)
		l.active = true
	default:
		l.active = true
	}
}
