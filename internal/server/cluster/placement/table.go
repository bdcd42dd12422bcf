package placement

import (
	"cmp"
	"iter"
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

// Table is a layout spread out for look-up. It is immutable.
type Table struct {
	lists  []list
	listOf [engine.Slots]uint16
}

// list is a group's members in the order that some of its slots have.
type list struct {
	members []engine.NodeID
	tiers   map[engine.NodeID]engine.Tier
	reserve engine.NodeID
}

// NewTable spreads out a valid layout.
//
// A group's leader comes first, unless there is a better tier: that one's members then
// share its slots. Of those that are left, each in the best tier comes second for an
// equal share, so that a dead owner's work is divided among them all.
func NewTable(l Layout, sites Sites) *Table {
	t := new(Table)
	for group, slots := range l.slotsByGroup() {
		members := l.members(group)
		leader, tiers := members[0], sites.tiers(members)
		slices.SortStableFunc(members, func(a, b engine.NodeID) int { return cmp.Compare(tiers[a], tiers[b]) })
		firsts := rotations(members, 0, tiers)
		if members[0] == leader {
			firsts = firsts[:1]
		}
		var orders [][]engine.NodeID
		for _, order := range firsts {
			orders = append(orders, rotations(order, 1, tiers)...)
		}
		for i, order := range orders {
			t.set(list{members: order, tiers: tiers}, slots[i*len(slots)/len(orders):(i+1)*len(slots)/len(orders)]...)
		}
	}
	t.nameReserves(sites.Zones)
	return t
}

// With returns the table in which owners and heirs come first and second for some slots.
// An entry is ignored unless its node is Eligible.
func (t *Table) With(owners, heirs map[uint16]engine.NodeID) *Table {
	if len(owners)+len(heirs) == 0 {
		return t
	}
	next := &Table{slices.Clip(t.lists), t.listOf}
	next.promote(owners, 0)
	next.promote(heirs, 1)
	return next
}

// Keeping returns the table in which some slots are as in an earlier one.
func (t *Table) Keeping(earlier *Table, slots iter.Seq[uint16]) *Table {
	next := &Table{slices.Concat(t.lists, earlier.lists), t.listOf}
	for slot := range slots {
		next.listOf[slot] = uint16(len(t.lists)) + earlier.listOf[slot]
	}
	return next
}

// rotations rotates members through one place of the list: the member that is there, and those of the
// same tier that follow it. It returns one order for each of them.
func rotations(members []engine.NodeID, place int, tiers map[engine.NodeID]engine.Tier) [][]engine.NodeID {
	end := place
	for end < len(members) && tiers[members[end]] == tiers[members[place]] {
		end++
	}
	orders := [][]engine.NodeID{members}
	for i := place + 1; i < end; i++ {
		orders = append(orders, slices.Concat(members[:place], members[i:end], members[place:i], members[end:]))
	}
	return orders
}

func (t *Table) promote(chosen map[uint16]engine.NodeID, place int) {
	for slot, id := range chosen {
		l := t.lists[t.listOf[slot]]
		if i := slices.Index(l.members, id); i > place && t.Eligible(slot, id) {
			t.set(list{slices.Concat(l.members[:place], l.members[i:i+1], l.members[place:i], l.members[i+1:]), l.tiers, l.reserve}, slot)
		}
	}
}

func (t *Table) set(l list, slots ...uint16) {
	if len(slots) == 0 {
		return
	}
	for _, slot := range slots {
		t.listOf[slot] = uint16(len(t.lists))
	}
	t.lists = append(t.lists, l)
}

// Members returns a slot's members in rank order, the preferred owner first.
// The caller must not change them.
func (t *Table) Members(slot uint16) []engine.NodeID { return t.lists[t.listOf[slot]].members }

// Tier returns a node's tier in a slot. One that is no member has the last.
func (t *Table) Tier(slot uint16, id engine.NodeID) engine.Tier {
	l := t.lists[t.listOf[slot]]
	if l.tiers != nil && !slices.Contains(l.members, id) {
		return engine.LastTier
	}
	return l.tiers[id]
}

// Eligible reports whether a node is a member of the slot's best tier.
func (t *Table) Eligible(slot uint16, id engine.NodeID) bool {
	l := t.lists[t.listOf[slot]]
	return slices.Contains(l.members, id) && l.tiers[id] == l.tiers[l.members[0]]
}
