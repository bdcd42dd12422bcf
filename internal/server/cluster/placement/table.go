package placement

import (
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

// Table is a layout spread out for look-up. It is immutable.
type Table struct {
	lists  [][]engine.NodeID
	listOf [engine.Slots]uint16
}

// NewTable spreads out a valid layout. Owners and heirs name the members that come
// first and second for some slots; an entry that names no member is ignored.
//
// Each of a group's followers comes second for an equal share of its slots, so
// that a dead owner's work is divided among them all.
func NewTable(l Layout, owners, heirs map[uint16]engine.NodeID) *Table {
	t := new(Table)
	for group, slots := range l.slotsByGroup() {
		members := l.members(group)
		shares := max(1, len(members)-1)
		for share := range shares {
			list := slices.Concat(members[:1], members[1+share:], members[1:1+share])
			t.set(list, slots[share*len(slots)/shares:(share+1)*len(slots)/shares]...)
		}
	}
	t.promote(owners, 0)
	t.promote(heirs, 1)
	return t
}

func (t *Table) promote(chosen map[uint16]engine.NodeID, place int) {
	for slot, id := range chosen {
		members := t.Members(slot)
		if i := slices.Index(members, id); i > place {
			t.set(slices.Concat(members[:place], members[i:i+1], members[place:i], members[i+1:]), slot)
		}
	}
}

func (t *Table) set(list []engine.NodeID, slots ...uint16) {
	for _, slot := range slots {
		t.listOf[slot] = uint16(len(t.lists))
	}
	t.lists = append(t.lists, list)
}

// Members returns a slot's members in rank order, the preferred owner first.
// The caller must not change them.
func (t *Table) Members(slot uint16) []engine.NodeID { return t.lists[t.listOf[slot]] }
