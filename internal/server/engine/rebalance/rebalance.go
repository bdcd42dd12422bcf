// Package rebalance takes a node's slots toward the placement. A lap over all slots marks
// those that are out of place, and their moves and hand-overs then take turns.
package rebalance

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/engine/elect"
	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/repair"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

const (
	// stepEvery is the time between two steps of the work.
	stepEvery = timing.BusyTick
	// lapStep is the slots that a busy node looks at in one step. All 16,384 would
	// hold its clients up for 5 ms.
	lapStep = 512
	// shortestTenure gives the nodes time to agree on the placement, so that they
	// do not pass a slot back and forth.
	shortestTenure = time.Second
	// lapAgainAfter is the wait before slots that could not move are looked at again.
	lapAgainAfter = 250 * time.Millisecond
)

// Parts are what a Balancer works with.
type Parts struct {
	Node      *paxos.Node
	Links     *hub.Port
	Intakes   *Intakes
	Elections *elect.Elections
	Repair    *repair.Scheduler
	Clock     *timing.Clock
	Limits    *limit.Limits
	Placement quorum.Placement
}

// Balancer starts the moves and hand-overs of the slots that a node owns.
type Balancer struct {
	Parts
	owned dense.Map[ownedSlot]
	next  time.Duration
	// lapAt is when the next lap starts. The one under way has lapLeft slots to go,
	// from index hand among the known slots.
	lapAt              time.Duration
	lapLeft, hand      int
	toMove, toHandOver slotQueue
	// placedAt is when the placement last changed.
	placedAt time.Duration
	moves    moves
	pace     pace
	strays   strays
}

// ownedSlot says when this node began to serve a slot, and when it last announced that to future members.
type ownedSlot struct{ startedAt, signpostedAt time.Duration }

// New returns a balancer.
func New(parts Parts) *Balancer {
	return &Balancer{Parts: parts, moves: moves{Intakes: parts.Intakes}, pace: pace{clock: parts.Clock}}
}

// Serving notes the start of a tenure.
func (b *Balancer) Serving(s *paxos.Slot) {
	*b.owned.At(int(s.ID())) = ownedSlot{startedAt: b.Clock.Awake}
	b.lapBy(b.Clock.Awake + lapAgainAfter)
}

// PlacementChanged notes a new placement.
func (b *Balancer) PlacementChanged() {
	b.placedAt, b.strays.possible = b.Clock.Awake, true
	b.LookSoon()
}

// HeaderChanged notes that some slot has other members.
func (b *Balancer) HeaderChanged() { b.strays.possible = true }

// LookSoon starts a lap, as something has changed that may let slots move.
func (b *Balancer) LookSoon() { b.lapBy(b.Clock.Awake) }

func (b *Balancer) lapBy(at time.Duration) {
	b.lapAt, b.next = min(b.lapAt, at), min(b.next, max(at, b.Clock.Awake+stepEvery))
	b.Clock.TickBy(b.next)
}

// Tick takes the next step if it is due. It is given the operations that the whole node has run, and the slots that it owns.
func (b *Balancer) Tick(operations uint64, ownedSlots int) {
	b.pace.measure(operations, ownedSlots)
	b.tickStrays()
	if b.Clock.Awake >= b.next {
		b.step()
	}
	b.Clock.TickBy(b.next)
}

func (b *Balancer) step() {
	b.pace.stepDue = b.next
	b.moves.dropEnded()
	most := lapStep
	if !b.paced() {
		most = keyslot.Count
	}
	b.markMisplaced(most)
	b.startHandOvers(most)
	b.startMoves(most)
	b.next = b.lapAt
	if b.lapLeft+b.toMove.Len()+b.toHandOver.Len()+len(b.moves.list) > 0 { // Other shards may wait for those moves to end.
		b.next = b.Clock.Awake + stepEvery
	}
}

// startMoves leaves a slot in the queue while one of its newcomers has enough on the way.
func (b *Balancer) startMoves(most int) {
	putOff := 0
	for most = min(most, b.toMove.Len()); most > 0 && putOff < b.Limits.Moves && b.mayStartMove(); most-- {
		s := b.Node.Slot(b.toMove.take())
		if s.Leader().Serves() && (!b.moves.admits(b.newcomers(s), b.Limits.Moves) || !b.Links.HasCredit(s.Header())) {
			b.toMove.Add(s.ID())
			putOff++
		} else {
			b.redirect(s)
		}
	}
	b.moves.noteMoving(b.Links.Shard(), b.toMove.Len() > 0)
}

// newcomers returns the nodes that should have a vote in a slot, and have none.
func (b *Balancer) newcomers(s *paxos.Slot) (ids []quorum.NodeID) {
	for _, id := range b.Placement(s.ID()) {
		if !s.Header().Votes(b.Links.Peer(id)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// paced reports whether work is spread over time, for the sake of clients.
func (b *Balancer) paced() bool { return b.pace.applies() && !b.Links.Health.Retiring() }

func (b *Balancer) mayStartMove() bool {
	return len(b.moves.list) < b.Limits.Moves && (!b.paced() || b.pace.allows())
}

// markMisplaced goes on with the lap. A slot that cannot go on when its turn comes
// is marked again by the next.
func (b *Balancer) markMisplaced(most int) {
	known := b.Node.Known()
	if b.Clock.Awake >= b.lapAt {
		b.lapAt, b.lapLeft = timing.Never, len(known)
	}
	for range min(most, b.lapLeft) {
		b.lapLeft, b.hand = b.lapLeft-1, (b.hand+1)%len(known)
		s := known[b.hand]
		if !s.Leader().Serves() || b.inPlace(s) {
			continue
		}
		b.lapBy(b.Clock.Awake + lapAgainAfter)
		b.signpost(s)
		b.hurryIfShort(s)
		switch {
		case b.getsRidOf(s) || s.Header().Is(b.Placement(s.ID())):
			b.toHandOver.Add(s.ID())
		case s.Leader().Moving():
			b.redirect(s)
		default:
			b.toMove.Add(s.ID())
		}
	}
}

// hurryIfShort lifts the pace for a slot whose move replaces a member that has just
// died. After a longer absence, some seconds more add little to the risk.
func (b *Balancer) hurryIfShort(s *paxos.Slot) {
	for _, m := range s.Header().Members {
		p := m.Peer
		if !p.Alive && m.Roles != 0 && b.Clock.Awake-b.Links.HeardAt(p) < freshLoss && !slices.Contains(b.Placement(s.ID()), p.ID) {
			b.pace.hurryUntil = b.Clock.Awake + 2*lapAgainAfter
		}
	}
}

func (b *Balancer) startHandOvers(most int) {
	room := max(1, b.Limits.Moves/2/b.Limits.Shards)
	if !b.Links.Health.Retiring() && b.Clock.Awake < b.pace.hurryUntil {
		return // A node that is being filled at full speed would keep its clients waiting.
	}
	for ; most > 0 && room > 0 && b.toHandOver.Len() > 0 && (!b.paced() || b.pace.allows()); most-- {
		s := b.Node.Slot(b.toHandOver.take())
		if !b.Links.Health.Retiring() && !b.Links.HasCredit(s.Header()) {
			b.toHandOver.Add(s.ID())
			return
		}
		if b.redirect(s) {
			b.Links.Charge(s.Header(), hub.LongChore)
			room--
			b.spend(handoverGap)
		}
	}
}

func (b *Balancer) spend(cost time.Duration) {
	if b.paced() {
		b.pace.spend(cost * time.Duration(b.Limits.Shards)) // The other shards are taken to do as much.
	}
}

// signpost tells the nodes that should hold a slot, and do not yet, who owns it.
// Others look for it there, and its turn to move may be a long way off.
func (b *Balancer) signpost(s *paxos.Slot) {
	t := b.owned.At(int(s.ID()))
	for _, id := range b.Placement(s.ID()) {
		p := b.Links.Peer(id)
		if s.Header().Has(p) {
			continue
		}
		b.Links.Need(p)
		if p.Alive && t.signpostedAt <= max(b.Links.AliveAt(p), b.placedAt) {
			s.Leader().Announce(p)
		}
	}
	t.signpostedAt = b.Clock.Awake
}

func (b *Balancer) inPlace(s *paxos.Slot) bool {
	wanted := b.Placement(s.ID())
	return !b.Links.Health.Retiring() && (len(wanted) == 0 || wanted[0] == b.Links.Self().ID && s.Header().Is(wanted))
}

// getsRidOf reports whether a hand-over comes before a move. If every member's disk is full, only a move
// can bring a successor.
func (b *Balancer) getsRidOf(s *paxos.Slot) bool {
	own := &b.Links.Health.Own
	return own.Draining || own.Stalled || b.Links.Health.Retiring() && b.Successor(s.Leader()) != nil
}

// redirect starts what a slot that is out of place needs next, and reports whether that is a hand-over.
func (b *Balancer) redirect(s *paxos.Slot) bool {
	l, h, wanted := s.Leader(), s.Header(), b.Placement(s.ID())
	retiring := b.Links.Health.Retiring()
	switch {
	case !l.Serves() || b.inPlace(s):
		return false
	case !l.HeaderChosen() || h.Joint() || !h.Votes(b.Links.Self()):
		return false
	case b.getsRidOf(s):
	case b.Clock.Awake-b.owned.At(int(s.ID())).startedAt < shortestTenure:
		return false
	case len(wanted) > 0 && !h.Is(wanted):
		b.move(l, wanted)
		return false
	}
	p := b.Successor(l)
	if p == nil || !retiring && (!b.betterOwner(s, p) || !b.Links.MayGiveTo(p)) {
		return false
	}
	l.HandOver(p)
	return true
}

// betterOwner reports whether a slot is worth handing over. Within a tier only the
// preferred owner is, so that a slot does not pass from one stand-in to another.
func (b *Balancer) betterOwner(s *paxos.Slot, p *quorum.Peer) bool {
	tier := b.Elections.Tier
	return p.ID == b.Placement(s.ID())[0] || tier(s.ID(), p.ID) < tier(s.ID(), b.Links.Self().ID)
}

func (b *Balancer) move(l *paxos.Leader, wanted []quorum.NodeID) {
	if l.Moving() {
		l.MoveTo(wanted)
		return
	}
	newcomers := b.newcomers(l.Slot())
	if !b.mayStartMove() || !b.moves.admits(newcomers, b.Limits.Moves) {
		return
	}
	h := l.Slot().Header()
	members := len(h.Members)
	l.MoveTo(wanted)
	if l.Moving() {
		b.moves.add(l, newcomers)
		b.Links.Charge(h, hub.LongChore)
		// The slot is taken to be of this node's average size.
		copied := int64(max(len(h.Members)-members, 0)) * b.Node.Table.Usage().Bytes / int64(max(b.Node.Stats.HeldSlots, 1))
		b.spend(b.pace.moveCost(b.toMove.Len()*b.Limits.Shards, copied))
	}
}

// Successor returns the best other member that could own the slot at once, or nil.
func (b *Balancer) Successor(l *paxos.Leader) (best *quorum.Peer) {
	var bestClaim uint64
	members := l.Slot().Header().Members
	for i := range members {
		m, f := &members[i], l.Follower(members[i].Peer)
		if m.Peer == b.Links.Self() || m.Roles != quorum.InBoth || !b.Links.Health.Fit(m.Peer) || !f.Trusted {
			continue
		}
		if claim := b.Elections.Claim(l.Slot(), m); claim >= bestClaim && (f.State == paxos.Current || b.Repair.Spared(l, m.Peer)) {
			best, bestClaim = m.Peer, claim
		}
	}
	return best
}
