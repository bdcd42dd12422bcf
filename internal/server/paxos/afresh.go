package paxos

import (
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file catches up a member that has room for the slot, but not for a draft beside the state which that replaces.
// It drops its copy, and is refilled like an empty disk.
//
// That copy may be among the few that have a saved write. So the owner first writes the header again, and leaves the member out.
// Once that is chosen, a trusted majority of others has all of the slot. If the member has had a part in it
// after all, it holds a higher ballot than the drop's, and ignores that.

// noteCrowded follows the refusal of a page for want of room. It works out how large a slot would fit in place of this one.
func (s *Slot) noteCrowded(held table.Record) {
	n := s.node
	if !n.Refills || !held.Live() || !s.registers.Draft().For(held.Key()) {
		return
	}
	room := s.registers.Bytes()
	if n.outOfMemory() { // There, unlike on disk, a draft shares the parts that it began with.
		shared := max(s.registers.DraftParts().Bytes()-s.copying.added, 0)
		room -= int64(shared) + n.Table.Used() - n.MemoryLimit
	}
	s.roomAfresh = max(s.roomAfresh, room)
}

// lacksDiskToFork reports whether a new draft of a register would take the disk past its brim. It is stored with all its parts.
func (s *Slot) lacksDiskToFork(held table.Record) bool {
	return s.node.Refills && s.registers.Parts(held).Bytes() > s.node.DiskToBrim && !s.registers.Draft().For(held.Key())
}

// declinesDraft reports whether a page of a catch-up would begin such a draft, and notes the room that there is.
func (s *Slot) declinesDraft(page *msg.Page) bool {
	held := s.registers.Get(page.State.Key)
	if page.Left.Empty() || !s.lacksDiskToFork(held) || s.registers.Applies(held, &page.State.Change) {
		return false
	}
	s.roomAfresh = s.registers.Bytes() + int64(s.node.DiskToBrim)
	return true
}

// planRefill reports whether a member that has so much room is to drop its copy.
func (l *Leader) planRefill(f *follower, room int64) bool {
	if room < l.slot.registers.Bytes() || !l.Serves() || !l.HeaderChosen() || l.vouching != nil || !l.canSpare(f) {
		return false
	}
	l.leaveBehind(f, Crowded)
	f.crowded, l.dropsAt = true, l.seq
	l.proposeHeader(l.slot.header.Clone())
	return true
}

func (l *Leader) canSpare(f *follower) bool {
	return l.slot.header.Majority(func(m *quorum.Member) bool {
		other := l.Follower(m.Peer)
		return m.Peer != f.peer && other.Trusted && other.State == Current
	})
}

// beginRefills follows the choice of a header.
func (l *Leader) beginRefills() {
	s := l.slot
	for i := range l.followers {
		f := &l.followers[i]
		due := f.crowded && f.state == Behind
		if f.crowded = false; !due {
			continue
		}
		if l.vouching == nil && l.headerSeq == l.dropsAt+1 { // The member keeps the header, as that of the drop's ballot.
			s.send(f.peer, l.epoch, &msg.Drop{Seq: l.dropsAt, Header: s.registers.Get(headerKey).Head()})
			f.forget()
		}
		l.leaveBehind(f, Interrupted)
	}
}
