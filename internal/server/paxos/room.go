package paxos

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file is the one rule by which a member refuses a state for want of room. Up to its brim it takes all. From there a
// state has a price, which it pays from its reserve if the slot has no majority with room, and otherwise not at all.
//
// Nothing withdraws a proposal, so one that no majority takes would stop its slot. Owners therefore go by the members'
// word, and propose only what is free once most are at their brims. The reserve is for what was on its way by then.

// Price returns what a state costs a member at its brim: nothing unless it grows, and else all that it writes.
// What a state gains by losing its value is free: a few bytes, and a receipt while the disk has room for it.
// So is a record with neither value nor receipts, which soon goes: the end of a bound key can need one of its lease.
func (s *Slot) Price(c *table.Change, takesReceipts bool) int {
	n, held := s.node, s.registers.Get(c.Key)
	if n.HasValue != nil && !n.HasValue(c.Head) {
		vanishes := c.Receipts == 0 && !slices.ContainsFunc(c.Add, isData)
		deletes := held.Live() && n.HasValue(held.Head())
		if vanishes || deletes && (c.Receipts <= held.Receipts() || takesReceipts) {
			return 0
		}
	}
	if !s.registers.Grows(held, c) {
		return 0
	}
	return c.Size()
}

func isData(part table.Part) bool { return !part.IsUndo() }

// atBrim reports whether a key's growth has a price here. Room is made by changing headers and the cluster map, so
// those may grow. So may the map's slot while it is small, since a member that is behind there has no part in such a change.
func (s *Slot) atBrim(key []byte, how arrival) bool {
	n := s.node
	full := how == copied && n.outOfMemory() || n.DiskAtBrim && (s.id != SystemSlot || s.registers.Bytes() >= n.SystemSlotRoom)
	return full && key[0] != HeaderSpace && key[0] != SystemSpace
}

// priceHere is that of a change, or of a page of one.
func (s *Slot) priceHere(c *table.Change, how arrival) int {
	if !s.atBrim(c.Key, how) {
		return 0
	}
	n := s.node
	return s.Price(c, n.DiskAtBrim && n.DiskTakesReceipts && !n.outOfMemory())
}

// reserve returns the bytes that the slot is granted beyond the brim.
func (s *Slot) reserve() int {
	n := s.node
	hasRoom := func(m *quorum.Member) bool {
		p := m.Peer
		return p != n.self && p.Alive && !p.DiskFull && !p.Stalled
	}
	if n.outOfMemory() || !s.header.Votes(n.self) || s.header.Majority(hasRoom) {
		return 0
	}
	return n.DiskReserve
}

// lacksRoomFor reports whether a copy would be refused.
func (s *Slot) lacksRoomFor(c *table.Change) bool { return s.priceHere(c, copied) > s.reserve() }

// takeRoomFor pays for a change, or reports false.
func (s *Slot) takeRoomFor(c *table.Change, how arrival) bool {
	price := s.priceHere(c, how)
	if price > 0 && price > s.reserve() {
		s.crowding.spent = true
		return false
	}
	s.node.DiskReserve -= price // The disk tells its room only between steps, and one may bring many states.
	return true
}

// mayTakeNew reports whether it is worth asking for a register that is absent here.
func (s *Slot) mayTakeNew(key []byte) bool {
	return !s.atBrim(key, copied) || !s.crowding.spent && s.reserve() > 0
}
