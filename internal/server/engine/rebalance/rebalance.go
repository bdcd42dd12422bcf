// Package rebalance takes a node's slots toward the placement. A lap over its own slots marks
// those that are out of place, and their moves and hand-overs then take turns.
package rebalance

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/fifo"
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
	// lapStep is the slots that a busy shard looks at in one step. Each costs some cache misses.
	lapStep = 128
	// No more than largeMoves are under way, unless they copy less than batchBytes together.
	largeMoves, batchBytes = 64, 4 << 20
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
	Burden    *Burden
	Elections *elect.Elections
	Repair    *repair.Scheduler
	Clock     *timing.Clock
	Limits    *limit.Limits
	Placement quorum.Placement
}

// Balancer starts the moves and hand-overs of the slots that a node owns.
type Balancer struct {
	Parts
	// Operations returns how many a slot has run in this tenure. It must be set.
	Operations func(slot uint16) uint64
	// MayRelieve says that all nodes tell of their burdens, and heed this one's.
	MayRelieve bool

	owned dense.Map[ownedSlot]
	// The last step was at steppedAt.
	steppedAt, next time.Duration
	// lapAt is when the next lap starts. The one under way has the slots toLookAt to go.
	lapAt                time.Duration
	toLookAt, toHandOver slotQueue
	toMove               moveQueues
	course               course
	handedOver           fifo.Queue[handOver]
	moves                moves
	pace                 pace
	strays               strays
	relief               relief
}

// ownedSlot says when this node began to serve a slot, and when and on which links it last announced that to future members.
type ownedSlot struct {
	startedAt, announcedAt time.Duration
	announced              uint64
	// operations is how many it had run at the end of the last spell of overload.
	operations uint64
}

// New returns a balancer.
func New(parts Parts) *Balancer {
	return &Balancer{Parts: parts, moves: moves{Intakes: parts.Intakes}, pace: pace{clock: parts.Clock}}
}

// Serving notes the start of a tenure.
func (b *Balancer) Serving(s *paxos.Slot) {
	*b.owned.At(int(s.ID())) = ownedSlot{startedAt: b.Clock.Awake}
	b.toMove.waiting.Remove(s.ID())
	b.lapBy(b.Clock.Awake + lapAgainAfter)
}

// PlacementChanged notes a new placement.
func (b *Balancer) PlacementChanged() {
	b.strays.possible, b.toMove = true, moveQueues{}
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

// Tick takes the next step if it is due. It is given the operations that the whole node has run and forwarded, and the slots that it owns.
func (b *Balancer) Tick(operations, forwards uint64, ownedSlots int) {
	b.pace.measure(operations, ownedSlots)
	b.planRelief(b.Burden.review(b.Clock.Now, ownedSlots, b.Links.Health.Own.Benched), operations+forwards)
	b.tickStrays()
	if b.Clock.Awake >= b.next {
		b.step()
	}
	b.Clock.TickBy(b.next)
}

func (b *Balancer) step() {
	b.pace.stepDue, b.course = b.next, course{}
	b.moves.dropEnded(b.Clock.Awake)
	most := lapStep
	if !b.paced() {
		most = keyslot.Count
	}
	b.markMisplaced(most)
	b.startHandOvers(most)
	b.relieve()
	more, soon := b.startMoves(most), b.Clock.Awake+stepEvery
	switch b.next, b.steppedAt = b.lapAt, b.Clock.Awake; {
	case b.toLookAt.Len()+b.toHandOver.Len()+b.relief.turns > 0 || more && !b.paced():
		b.next = soon
	case more:
		b.next = min(b.next, max(soon, b.pace.freeAt))
	case b.toMove.waiting.Len()+len(b.moves.list) > 0: // It may wait for other shards' moves, and those for its own.
		b.next = min(b.next, b.Clock.Awake+timing.IdleTick)
	}
}

// Heard follows any messages, since they may have ended a move or freed some credit.
func (b *Balancer) Heard() {
	if len(b.moves.list) > 0 || b.toMove.waiting.Len() > 0 && b.pace.allows() {
		b.next = min(b.next, max(b.steppedAt+stepEvery, b.Clock.Awake))
		b.Clock.TickBy(b.next)
	}
}

// paced reports whether work is spread over time, for the sake of clients.
func (b *Balancer) paced() bool { return b.pace.applies() && !b.Links.Health.Retiring() }

// mostMoves bounds those under way. A newcomer's room is checked only as one starts, so only small slots go in large batches.
func (b *Balancer) mostMoves() int {
	return min(b.Limits.Moves, max(largeMoves, int(batchBytes/(1+b.slotBytes()))))
}

// slotBytes returns the average size of this shard's slots.
func (b *Balancer) slotBytes() int64 {
	return b.Node.Table.Usage().Bytes / int64(max(b.Node.Stats.HeldSlots, 1))
}

// markMisplaced goes on with the lap. A slot that cannot go on when its turn comes
// is marked again by the next.
func (b *Balancer) markMisplaced(most int) {
	if b.Clock.Awake >= b.lapAt {
		b.lapAt, b.toLookAt.Set = timing.Never, b.Node.Owned()
		b.reviewQueues()
		b.toLookAt.RemoveAll(&b.toMove.waiting)
	}
	for range min(most, b.toLookAt.Len()) {
		s := b.Node.Slot(b.toLookAt.take())
		if b.inPlace(s) || !s.Leader().Serves() {
			continue
		}
		b.lapBy(b.Clock.Awake + lapAgainAfter)
		b.announce(s)
		b.hurryIfShort(s)
		switch {
		case b.getsRidOf(s):
			b.toHandOver.Add(s.ID())
		case b.courseOf(s).arrived:
			b.awaitBetterOwner(s)
		case s.Leader().Moving():
			b.redirect(s)
		default:
			b.toMove.add(s, b.courseOf(s), b.rankOf(s))
		}
	}
}

// hurryIfShort lifts the pace for a slot whose move replaces a member that has just
// died. After a longer absence, some seconds more add little to the risk.
func (b *Balancer) hurryIfShort(s *paxos.Slot) {
	if b.courseOf(s).short {
		b.pace.hurryUntil = b.Clock.Awake + 2*lapAgainAfter
	}
}

func (b *Balancer) spend(cost time.Duration) {
	if b.paced() {
		b.pace.spend(cost * time.Duration(b.Limits.Shards)) // The other shards are taken to do as much.
	}
}

func (b *Balancer) inPlace(s *paxos.Slot) bool {
	c := b.courseOf(s)
	return !b.Links.Health.Retiring() && (len(c.wanted) == 0 || c.wanted[0] == b.Links.Self().ID && c.arrived)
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
	case !b.settled(s) || b.inPlace(s):
		return false
	case b.getsRidOf(s):
	case b.newlyOwned(s):
		return false
	case len(wanted) > 0 && !h.Is(wanted):
		b.move(l, wanted)
		return false
	}
	p := b.Successor(l)
	if p == nil || !retiring && (!b.betterOwner(s, p) || !b.wants(p) || b.catchingUp(l)) {
		return false
	}
	l.HandOver(p)
	return true
}

// settled reports whether this node serves a slot whose members are not about to change.
func (b *Balancer) settled(s *paxos.Slot) bool {
	l, h := s.Leader(), s.Header()
	return l.Serves() && l.HeaderChosen() && !h.Joint() && h.Votes(b.Links.Self())
}

func (b *Balancer) newlyOwned(s *paxos.Slot) bool {
	return b.Clock.Awake-b.owned.At(int(s.ID())).startedAt < shortestTenure
}

func (b *Balancer) move(l *paxos.Leader, wanted []quorum.NodeID) {
	if l.Moving() {
		l.MoveTo(wanted)
		return
	}
	newcomers := b.courseOf(l.Slot()).newcomers
	if !b.moves.admits(newcomers, b.mostMoves(), b.Clock.Awake) {
		return
	}
	for _, id := range newcomers {
		b.Links.Need(b.Links.Peer(id)) // This wakes a link that is at rest.
	}
	h := l.Slot().Header()
	members := len(h.Members)
	l.MoveTo(wanted)
	if l.Moving() {
		b.moves.add(l, slices.Clone(newcomers), b.Clock.Awake)
		b.Links.Charge(h, hub.LongChore)
		copied := int64(max(len(h.Members)-members, 0)) * b.slotBytes()
		b.spend(b.pace.moveCost(b.toMove.waiting.Len()*b.Limits.Shards, copied))
	}
}
