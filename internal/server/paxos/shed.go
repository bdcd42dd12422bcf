package paxos

import (
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/table"
)

// This file catches up a member that has no room for a draft beside the state which that replaces.
// It sheds that state, and keeps all else, with its vote.
//
// It does so only once a later state of the register is chosen. Every quorum then has an elector with that one or a
// later one, so no takeover adopts what is held here. A tombstone under the same ballot loses just as surely.

// crowding is what a catch-up has shown of the registers that need a draft.
type crowding struct {
	// later has for each the ballot of a state that is later than the one held. It keeps the first that it hears of,
	// since a busy register's latest is never chosen yet. Each is over a page long, and a sweep forgets them all.
	later map[string]table.Ballot
	// declined is for the next msg.Differs.
	declined bool
}

// chosenForAll returns a seq as of which every register is chosen, or zero.
func (l *Leader) chosenForAll() uint64 {
	if !l.slot.node.Sheds || !l.Swept() {
		return 0
	}
	return l.chosen
}

// makesRoomFor reports whether a page is to be taken. After a shedding it is of no use: it leads from the parts that have gone.
func (s *Slot) makesRoomFor(m *msg.Repair) bool {
	c := &m.State.Change
	held := s.registers.Get(c.Key)
	if m.Left.Empty() || s.registers.Parts(held).Len() == 0 || s.registers.Applies(held, c) {
		return true
	}
	if s.outdated(held, m) && s.crowds(held) {
		s.shed(held, c.Key)
		return false
	}
	declines := s.lacksDiskToFork(held)
	s.crowding.declined = s.crowding.declined || declines
	return !declines
}

// outdated reports whether a later state than the one held is known to be chosen.
func (s *Slot) outdated(held table.Record, m *msg.Repair) bool {
	key, own := string(held.Key()), s.effective(held)
	if s.crowding.later == nil {
		s.crowding.later = map[string]table.Ballot{}
	}
	if !own.Less(s.crowding.later[key]) {
		s.crowding.later[key] = heldSince(&m.State.Change)
	}
	later, chosen := s.crowding.later[key], table.Ballot{Epoch: m.State.Ballot.Epoch, Seq: m.Chosen}
	return own.Less(later) && m.Chosen > 0 && !chosen.Less(later)
}

// crowds reports whether a state leaves its draft too little room. In memory they share the parts that the draft began with.
// The disk is given all of those again, and at once.
func (s *Slot) crowds(held table.Record) bool {
	n := s.node
	if s.registers.Draft().For(held.Key()) {
		return s.refusesGrowth(held.Key(), false)
	}
	return s.registers.Parts(held).Bytes() > min(n.DiskToBrim, n.DiskRoom)
}

// lacksDiskToFork reports whether a new draft of a register would take the disk past its brim.
func (s *Slot) lacksDiskToFork(held table.Record) bool {
	return s.node.Sheds && s.registers.Parts(held).Bytes() > s.node.DiskToBrim && !s.registers.Draft().For(held.Key())
}

func (s *Slot) shed(held table.Record, key []byte) {
	c, when := tombstone(key), s.When()
	c.Ballot = s.effective(held)
	s.fallBehind()
	s.tear()
	s.dropDraft()
	s.assert(s.put(s.registers.Find(key, table.HashOf(key)), &c, when) == nil, "no header is shed")
	s.storeChange(c.Append(nil), &c, when)
}
