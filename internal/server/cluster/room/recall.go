package room

import (
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// NeedsSizes reports whether Outgrown needs more than brief accounts. It does not if the slots that are
// on their way would fit even if each were the largest.
func NeedsSizes(m *clustermap.Map, accounts map[engine.NodeID]*Account) bool {
	var largest Size
	for _, a := range accounts {
		if a != nil {
			largest.raise(a.largest())
		}
	}
	for _, l := range newLedgers(m, m.Planned, accounts, func(uint16) Size { return largest }) {
		if _, share := l.tightest(l.promised); share > 1 {
			return true
		}
	}
	return false
}

// Outgrown returns the released slots that are to be held again, since clients have taken the room that was found for them.
// They are on their way to a node that they would fill, and still have just the members of an earlier map.
// It also reports whether there may be any such slots later.
func Outgrown(m, earlier *clustermap.Map, accounts map[engine.NodeID]*Account) (slots slotset.Set, moving bool) {
	if !m.MayHoldAsIn(earlier) {
		return slots, false
	}
	overfull := newReckoning(m, m.Planned, accounts, nil).overfull()
	var receivers []engine.NodeID
	for slot := range m.Held().Complement().All() {
		from := earlier.Members(slot)
		lacks := func(id engine.NodeID) bool { return accounts[id] == nil || !accounts[id].Has.Has(slot) }
		has := func(id engine.NodeID) bool { return !lacks(id) }
		receivers = slices.DeleteFunc(append(receivers[:0], m.Members(slot)...), func(id engine.NodeID) bool { return slices.Contains(from, id) })
		if len(receivers) == 0 || slices.ContainsFunc(from, lacks) || slices.ContainsFunc(receivers, has) {
			continue
		}
		if moving = true; slices.ContainsFunc(receivers, func(id engine.NodeID) bool { return overfull[id] }) {
			slots.Add(slot)
		}
	}
	return slots, moving || len(m.Holds) > 0
}

// overfull returns the nodes that the slots on their way would take past a limit. What has arrived of
// a slot counts twice in what is promised, so the slots' own sizes must show that too.
func (r *reckoning) overfull() map[engine.NodeID]bool {
	nodes := map[engine.NodeID]bool{}
	for id, l := range r.ledgers {
		if _, share := l.tightest(l.promised); share <= 1 {
			continue
		}
		var all Size
		for slot := range uint16(engine.Slots) {
			if r.has(id, slot) {
				all.add(r.sizes[slot], 1)
			}
		}
		_, share := l.tightest(all)
		nodes[id] = share > 1
	}
	return nodes
}
