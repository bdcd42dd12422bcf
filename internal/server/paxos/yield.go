package paxos

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/moment"
)

// This file passes a slot from one Node of a process to another. The acceptor goes on with all
// that it knew, and so may the leader. For consensus, only some messages are lost. From then on
// the first Node must not answer for the slot: its own copy is an acceptor that has forgotten everything.
//
// No record is copied, since a slot's registers always lie in the table of the Node that is to have it.

// Borrowing says where a Node keeps registers.
type Borrowing struct {
	// Tables are its own and any that Gather has borrowed. Home then says which is a slot's.
	Tables table.Group
	Home   func(slot uint16) int
}

// Gather takes over the slots that another node has restored, and borrows its table. Call it
// for each in the order of Home. Neither has started.
func (n *Node) Gather(other *Node) {
	n.Tables = append(n.Tables, &other.Table)
	for _, s := range other.known {
		n.take(s)
	}
	other.slots, other.known, other.Tables, other.Output.Events = nil, nil, nil, nil
}

// ReturnTable follows the yielding of all slots that lie in another node's table.
func (n *Node) ReturnTable(to *Node) {
	n.Tables = slices.DeleteFunc(n.Tables, func(t *table.Table) bool { return t == &to.Table })
	to.Tables = table.Group{&to.Table}
}

// take returns a new slot with the acceptor's state of another node's, which it leaves empty.
func (n *Node) take(from *Slot) *Slot {
	s := &Slot{
		progress: from.progress, hard: from.hard, highestPromise: from.highestPromise, leeway: from.leeway,
		copying: from.copying, draftsEnded: from.draftsEnded, undated: from.undated,
		recall: from.recall, oldTimed: from.oldTimed, dates: from.dates, wasThrough: from.wasThrough,
	}
	s.owner, s.unacked, s.isServed, s.counting, s.served = nil, false, false, false, from.servedMillis()
	from.registers.MoveTo(&s.registers)
	n.add(s)
	h := from.header
	h.Members = slices.Clone(h.Members)
	for i := range h.Members {
		h.Members[i].Peer = n.peers.Peer(h.Members[i].Peer.ID)
	}
	s.setHeader(h)

	from.registers, from.hard, from.leeway = from.node.Table.NewSlot(), hardState{}, leeway{}
	from.dates = moment.Book{}
	from.progress = progress{node: from.node, id: from.id, gone: true}
	from.setHeader(quorum.Header{})
	return s
}

// Yield passes the slot to another node. From then on the caller must Decline its messages here.
// The other node must not vouch for anything until this one's records are durable.
//
// SameRun reports whether the other node has a link to that run of a peer which this one hears.
func (s *Slot) Yield(to *Node, sameRun func(*quorum.Peer) bool) (adopted *Slot) {
	var owner *quorum.Peer
	if s.Served() {
		owner = to.peers.Peer(s.owner.ID)
	}
	if s.leader != nil && !s.leader.mayGoOn(sameRun) {
		s.leader.end(nil, Resigned)
	}
	if s.candidate != nil {
		s.candidate.fail(Interrupted)
	}
	adopted = to.take(s)
	switch {
	case s.leader != nil:
		s.leader.goOnIn(adopted)
	case !adopted.Held():
	case owner != nil:
		// It will announce itself, or else succeed itself. So the members do not all campaign at once.
		adopted.vacate(owner, adopted.hard.promise, Resigned)
	default:
		adopted.vacate(nil, 0, Interrupted)
	}
	return adopted
}

// mayGoOn reports whether the tenure awaits no answer that it could not do without, and whether
// those that it has had still count. They do only for the run that gave them.
func (l *Leader) mayGoOn(sameRun func(*quorum.Peer) bool) bool {
	if !l.Serves() || !l.Idle() || !l.Steady() || len(l.departed) > 0 {
		return false
	}
	return !slices.ContainsFunc(l.followers, func(f follower) bool {
		if f.peer == l.slot.node.self {
			return !f.trusted
		}
		return f.peer.Alive && !sameRun(f.peer)
	})
}

// goOnIn ends the tenure here without a word to the members, and continues it in another node's slot.
func (l *Leader) goOnIn(s *Slot) {
	n, next := s.node, new(*l)
	l.close(Yielded)

	next.slot, next.out, next.busy = s, &n.Output, false
	next.followers = append(next.room[:0], l.followers...)
	s.leader, s.owner = next, n.self
	s.setServed(true)
	n.Stats.OwnedSlots++
	next.emit(Serving, nil, Yielded)
	for i := range next.followers {
		f := &next.followers[i]
		f.peer = n.peers.Peer(f.peer.ID)
		next.Announce(f.peer)
		switch {
		case f.state == Current && f.trusted && f.stored == next.seq:
		case f.peer == n.self:
			n.sent.noteAccept(n.self, next)
		default: // What it was sent may be lost, and so may its answer.
			f.granted = false
			next.leaveBehind(f, Interrupted)
		}
	}
}

// Gone reports whether the slot has been yielded. It then stays among the known ones, empty.
func (s *Slot) Gone() bool { return s.gone }

// Decline takes the place of Step for a slot that is another Node's. The slot's questions are
// refused, so that the rest of their batch can be answered.
func (n *Node) Decline(slot uint16, body msg.Body) {
	switch body.(type) {
	case *msg.Accept:
		n.received.accepts.note(slot, false)
	case *msg.Confirm:
		n.received.confirms.note(slot, false)
	}
}

// OfBatch reports whether a message is about a whole batch, and so about no one slot.
func OfBatch(kind msg.Kind) bool {
	return kind == msg.KindEndBatch || kind == msg.KindBatchStored || kind == msg.KindBatchConfirmed
}
