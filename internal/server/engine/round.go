package engine

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/server/table"
)

// proposer is what a node's tenures share.
type proposer struct {
	// touched are the slots in which something has happened in this batch.
	touched  []*slot
	active   []tenure
	nextTick time.Duration
	// rounds numbers the confirms, so that an answer fits only its own.
	rounds uint64
	free   *round
	// waiting and waitingBytes measure all rounds that are not yet answered.
	waiting, waitingBytes int
	// ranAhead has, for resent streams, the last try whose write may have run.
	ranAhead map[streamFrom]uint64
	workbench
	backlog
}

// round is the replies that one batch has made in one slot. They leave, in
// order, once all that the slot held at the end of the batch is chosen, and a
// majority has answered a message that was sent after they were made.
type round struct {
	seq, confirm uint64
	waiters      []waiter
	replies      []byte
	// bytes is what the round counts toward Limits.WaitingBytes.
	bytes int
	next  *round
}

// origin is where a reply must go.
type origin struct {
	peer    *peer
	session uint32
	ticket  uint64
}

type waiter struct {
	origin
	replyEnd int
}

func (n *Node) touchLead(s *slot) {
	if !s.lead.touched {
		s.lead.touched = true
		n.proposer.touched = append(n.proposer.touched, s)
	}
}

// openRound returns the round that takes the slot's replies in this batch.
func (n *Node) openRound(s *slot) *round {
	l, p := s.lead, &n.proposer
	if l.open == nil {
		if l.open = p.free; l.open == nil {
			l.open = &round{}
		}
		p.free, l.open.next = l.open.next, nil
		n.touchLead(s)
	}
	// Only an accept that is sent from now on vouches for this reply.
	l.repliedAt = l.seq
	return l.open
}

// await holds back the reply that has just been appended to the round.
func (n *Node) await(r *round, to origin, cost int) {
	r.waiters = append(r.waiters, waiter{to, len(r.replies)})
	r.bytes += cost
	n.proposer.waiting++
	n.proposer.waitingBytes += cost
}

// propose accepts a new state here, and sends it to every member that follows.
// The state may have used up seqs for its parts; previous is the one before those.
func (n *Node) propose(s *slot, c *table.Change, previous uint64) {
	l := s.lead
	c.Ballot = l.nextBallot()
	c.Stamp = c.Ballot
	before := n.table.Bytes
	s.registers.Propose(c, n.when(s, true))
	s.highest, s.through = c.Ballot, c.Ballot
	m := binary.AppendUvarint(n.begin(msgAccept, s.id, l.epoch), previous)
	start := len(m)
	m = c.Append(m)
	n.storeChange(s, m[start:])
	n.oweAck(s)
	if r := l.open; r != nil && len(m) > r.bytes { // A small operation can make a large value.
		n.proposer.waitingBytes += len(m) - r.bytes
		r.bytes = len(m)
	}
	// Growth goes to all members, or data could outrun the memory of those left out.
	if n.table.Bytes-before >= int64(n.limits.LargeChange) {
		n.recallSpared(s)
	} else if len(m) >= n.limits.LargeChange && n.worthSkipping(c) {
		n.spareMinority(s)
	}
	n.broadcast(l, m)
	n.touchLead(s)
}

func (n *Node) broadcast(l *lead, message []byte) {
	n.message = message
	for i := range l.followers {
		if f := &l.followers[i]; f.state >= syncing && f.peer != n.self {
			n.send(f.peer, message)
		}
	}
}

// closeRounds ends the batch in every slot that it has touched.
func (n *Node) closeRounds() {
	n.sealAll()
	n.runWokenWatches()
	n.sealAll()
	p := &n.proposer
	for i := 0; i < len(p.touched); i++ {
		if s := p.touched[i]; s.lead != nil && s.lead.touched {
			s.lead.touched = false
			n.closeRound(s)
			n.activate(s)
			if s.lead.steering || s.lead.leaving {
				n.steer(s)
			}
		}
	}
	p.touched, p.ranAhead = p.touched[:0], nil
}

func (n *Node) closeRound(s *slot) {
	l, r := s.lead, s.lead.open
	if r == nil {
		return
	}
	r.seq, r.confirm, l.open = l.seq, 0, nil
	if l.seq == l.repliedAt {
		r.confirm = n.askToConfirm(s)
	}
	if l.first == nil {
		l.first = r
	} else {
		l.last.next = r
	}
	l.last = r
	n.stats.Rounds++
	n.release(s)
}

func (n *Node) askToConfirm(s *slot) uint64 {
	l := s.lead
	n.proposer.rounds++
	l.asked = n.proposer.rounds
	m := binary.AppendUvarint(n.begin(msgConfirm, s.id, l.epoch), l.asked)
	for i := range l.followers {
		f := &l.followers[i]
		if f.peer == n.self {
			f.confirmed = l.asked
		} else if f.peer.alive {
			n.send(f.peer, m)
		}
	}
	if s.header.majority(func(i int) bool { return l.followers[i].peer == n.self }) {
		l.confirmed = s.confirmedRound()
	}
	return l.asked
}

// release sends the replies whose majorities have answered.
func (n *Node) release(s *slot) {
	l := s.lead
	for r := l.first; r != nil && l.vouchesFor(r); r = l.first {
		l.first = r.next
		n.endRound(r, answered)
	}
}

// vouchesFor reports whether a round's replies may leave. A later accept that is
// chosen does as well as its confirm, which may have been lost.
func (l *lead) vouchesFor(r *round) bool {
	return r.seq < l.chosen || r.seq == l.chosen && r.confirm <= l.confirmed
}

func (n *Node) abortRounds(l *lead) {
	for r := l.first; r != nil; r = l.first {
		l.first = r.next
		n.endRound(r, interrupted)
	}
	if l.open != nil {
		n.endRound(l.open, interrupted)
		l.open = nil
	}
}

func (n *Node) endRound(r *round, how outcome) {
	start := 0
	for _, w := range r.waiters {
		if how == answered {
			n.reply(w.origin, how, r.replies[start:w.replyEnd])
		} else {
			n.reply(w.origin, how, nil)
		}
		start = w.replyEnd
	}
	p := &n.proposer
	p.waiting -= len(r.waiters)
	p.waitingBytes -= r.bytes
	// Spare rounds are many, so each keeps little memory.
	const largestSpare = 32 << 10
	if cap(r.replies) <= largestSpare {
		*r = round{waiters: r.waiters[:0], replies: r.replies[:0], next: p.free}
		p.free = r
	}
}
