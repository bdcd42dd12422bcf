package paxos

import (
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file passes a slot from one Node of a process to another. For that slot it is a restart
// that loses nothing: the first Node gives up the records that it would store, the second restores
// them, and from then on the first must not answer for the slot. Its own copy would be an
// acceptor that has forgotten everything.

// StepDown ends this node's tenure or campaign in the slot, if it has one.
func (s *Slot) StepDown() {
	if s.leader != nil {
		s.leader.end(nil, Resigned)
	}
	if s.candidate != nil {
		s.candidate.fail(Interrupted)
	}
}

// Yield follows StepDown. It appends the records of all that the slot stores, and forgets the
// slot. From then on the caller must Decline its messages.
func (s *Slot) Yield(dst []byte) []byte {
	s.assert(s.leader == nil && s.candidate == nil, "a slot is yielded by an acceptor only")
	dst = s.AppendHardState(dst)
	var c table.Change
	s.registers.Walk(0, table.End, func(r table.Record) bool {
		r.Describe(&c)
		if parts := s.registers.Parts(r); parts != nil {
			parts.Ascend(table.Ballot{}, func(part table.Part) bool {
				c.Add = append(c.Add, part)
				return true
			})
		}
		dst = s.AppendChange(dst, &c, r.When())
		return true
	})
	s.hard, s.owner, s.gone = hardState{}, nil, true
	s.setServed(false)
	s.clear()
	return dst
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

// StartSlot is Start for a slot that has been restored from Yield. Its last owner, unless that is
// zero, is taken for its own successor, so that the members do not all campaign at once.
func (n *Node) StartSlot(id uint16, owner quorum.NodeID) error {
	n.Output.Events = n.Output.Events[:0]
	s := n.Slot(id)
	if err := s.start(false); err != nil {
		return err
	}
	if owner != 0 && s.Held() {
		s.vacate(n.peers.Peer(owner), s.hard.promise, Resigned)
	}
	return nil
}
