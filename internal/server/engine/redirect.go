package engine

import (
	"math/bits"
	"time"
)

// This file finds the owned slots that are out of place, and starts their moves
// and hand-overs. A lap over all slots marks them, and they then take turns.

const (
	// steerEvery is the time between two steps of that work.
	steerEvery = busyTick
	// lapStep is the slots that a busy node looks at in one step. All 16,384 would
	// hold its clients up for 5 ms.
	lapStep = 512
	// shortestTenure gives the nodes time to agree on the placement, so that they
	// do not pass a slot back and forth.
	shortestTenure = time.Second
	// steerAgainAfter is the wait before slots that could not move are looked at again.
	steerAgainAfter = 250 * time.Millisecond
)

type steering struct {
	next time.Duration
	// lapAt is when the next lap starts. The one under way has lapLeft slots to go,
	// from index hand in Node.known.
	lapAt              time.Duration
	lapLeft, hand      int
	toMove, toHandOver slotQueue
	// placedAt is when the placement last changed.
	placedAt time.Duration
	moving   int
	pace     movePace
}

// slotQueue is a set of slots that take turns in the order of their numbers.
type slotQueue struct {
	words       [Slots / 64]uint64
	count, hand int
}

func (q *slotQueue) add(id uint16) {
	if word, bit := &q.words[id/64], uint64(1)<<(id%64); *word&bit == 0 {
		*word |= bit
		q.count++
	}
}

// take removes the next slot, of which there must be one.
func (q *slotQueue) take() uint16 {
	for q.words[q.hand/64]>>(q.hand%64) == 0 {
		q.hand = (q.hand/64 + 1) * 64 % Slots
	}
	id := q.hand + bits.TrailingZeros64(q.words[q.hand/64]>>(q.hand%64))
	q.words[id/64] &^= 1 << (id % 64)
	q.count, q.hand = q.count-1, (id+1)%Slots
	return uint16(id)
}

func (n *Node) steerSoon() { n.lapBy(n.awake) }

func (n *Node) steerNextLap() { n.lapBy(n.awake + steerAgainAfter) }

func (n *Node) lapBy(at time.Duration) {
	st := &n.steering
	st.lapAt, st.next = min(st.lapAt, at), min(st.next, max(at, n.awake+steerEvery))
}

func (n *Node) tickSteering() {
	st := &n.steering
	if st.moving+st.toMove.count == 0 {
		st.pace.idleAt = n.awake
	}
	if n.measureLoad(); n.awake < st.next {
		return
	}
	most := lapStep
	if !n.movesArePaced() {
		most = Slots
	}
	n.markMisplaced(most)
	n.startHandOvers(most)
	for ; most > 0 && st.toMove.count > 0 && n.mayStartMove(); most-- {
		n.redirect(n.slots[st.toMove.take()])
	}
	if st.next = st.lapAt; st.lapLeft+st.toMove.count+st.toHandOver.count > 0 {
		st.next = n.awake + steerEvery
	}
}

// markMisplaced goes on with the lap. A slot that cannot go on when its turn comes
// is marked again by the next.
func (n *Node) markMisplaced(most int) {
	st := &n.steering
	if n.awake >= st.lapAt {
		st.lapAt, st.lapLeft = never, len(n.known)
	}
	for range min(most, st.lapLeft) {
		st.lapLeft, st.hand = st.lapLeft-1, (st.hand+1)%len(n.known)
		s := n.known[st.hand]
		if !s.lead.admits() || n.inPlace(s) {
			continue
		}
		n.steerNextLap()
		n.signpost(s)
		n.hurryIfShort(s)
		switch {
		case n.retiring() || s.header.is(n.placement(s.id)):
			st.toHandOver.add(s.id)
		case s.lead.moving:
			n.redirect(s)
		default:
			st.toMove.add(s.id)
		}
	}
}

func (n *Node) startHandOvers(most int) {
	queue, room := &n.steering.toHandOver, max(1, n.limits.Moves/2)
	if !n.retiring() {
		if n.awake < n.steering.pace.hurryUntil {
			return // A node that is being filled at full speed would keep its clients waiting.
		}
		room = max(1, room/4) // they all go to a node that has just come back
	}
	for ; most > 0 && room > 0 && queue.count > 0 && n.paceAllows(); most-- {
		if n.redirect(n.slots[queue.take()]) {
			room--
			n.spend(handoverGap)
		}
	}
}

// signpost tells the nodes that should hold a slot, and do not yet, who owns it.
// Others look for it there, and its turn to move may be a long way off.
func (n *Node) signpost(s *slot) {
	for _, id := range n.placement(s.id) {
		if p := n.peer(id); s.header.index(p) < 0 {
			if n.need(p); p.alive && s.lead.signpostedAt <= max(p.aliveAt, n.steering.placedAt) {
				n.announce(s, p)
			}
		}
	}
	s.lead.signpostedAt = n.awake
}

func (n *Node) inPlace(s *slot) bool {
	wanted := n.placement(s.id)
	return !n.retiring() && (len(wanted) == 0 || wanted[0] == n.cfg.ID && s.header.is(wanted))
}

// redirect starts what a slot that is out of place needs next, and reports
// whether that is a hand-over.
func (n *Node) redirect(s *slot) bool {
	l, wanted := s.lead, n.placement(s.id)
	switch {
	case !l.admits() || n.inPlace(s):
		return false
	case l.headerSeq > l.chosen || s.header.joint() || !s.header.votes(n.self):
		return false
	case n.retiring():
	case n.awake-l.startedAt < shortestTenure:
		return false
	case !s.header.is(wanted):
		if l.moving {
			n.startMove(s, wanted)
		} else if members := len(s.header.members); n.mayStartMove() {
			if n.startMove(s, wanted); l.moving {
				n.spendOnMove(len(s.header.members) - members)
			}
		}
		return false
	case !n.peer(wanted[0]).alive:
		return false
	}
	p := n.successor(s)
	if p == nil || !n.retiring() && (p.id != wanted[0] || !n.mayGiveTo(p)) {
		return false
	}
	n.handOver(s, p)
	return true
}
