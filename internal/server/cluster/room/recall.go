package room

import (
	"slices"

	"github.com/regrid/regrid/internal/server/ceiling"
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
		if l.fullness(l.promised) > roomy {
			return true
		}
	}
	return false
}

// Outgrown returns the released slots that are to be held again, since clients have taken the room that was found for them.
// They are on their way to a node to which their owners would stop moving them, and still have just the members of an earlier map.
// It also reports whether there may be any such slots later.
func Outgrown(m, earlier *clustermap.Map, accounts map[engine.NodeID]*Account) (slots slotset.Set, moving bool) {
	if !m.MayHoldAsIn(earlier) {
		return slots, false
	}
	filled := newReckoning(m, m.Planned, accounts, nil).filled()
	var receivers []engine.NodeID
	for slot := range m.Held().Complement().All() {
		from := earlier.Members(slot)
		lacks := func(id engine.NodeID) bool { return accounts[id] == nil || !accounts[id].Has.Has(slot) }
		has := func(id engine.NodeID) bool { return !lacks(id) }
		receivers = slices.DeleteFunc(append(receivers[:0], m.Members(slot)...), func(id engine.NodeID) bool { return slices.Contains(from, id) })
		if len(receivers) == 0 || slices.ContainsFunc(from, lacks) || slices.ContainsFunc(receivers, has) {
			continue
		}
		allowed := roomy
		if slices.ContainsFunc(from, func(id engine.NodeID) bool { return accounts[id].fullness(accounts[id].Used) > roomy }) {
			allowed = nearlyFull
		}
		if moving = true; slices.ContainsFunc(receivers, func(id engine.NodeID) bool { return filled[id] > allowed }) {
			slots.Add(slot)
		}
	}
	return slots, moving || len(m.Holds) > 0
}

// filled returns how full the slots on their way would make the nodes, unless those stay roomy. What has arrived of
// a slot counts twice in what is promised, so the slots' own sizes must show that too.
func (r *reckoning) filled() map[engine.NodeID]fullness {
	nodes := map[engine.NodeID]fullness{}
	for id, l := range r.ledgers {
		if l.fullness(l.promised) == roomy {
			continue
		}
		var all Size
		for slot := range uint16(engine.Slots) {
			if r.has(id, slot) {
				all.add(r.sizes[slot], 1)
			}
		}
		nodes[id] = min(l.fullness(l.promised), l.fullness(all))
	}
	return nodes
}

// fullness is what owners go by as they begin a move.
type fullness int

const (
	roomy fullness = iota
	nearlyFull
	overfull
)

func (a *Account) fullness(size Size) fullness {
	switch _, share := a.tightest(size); {
	case share > 1:
		return overfull
	case a.Limit[Memory] > 0 && ceiling.NearlyFull(size[Memory], a.Limit[Memory]):
		return nearlyFull
	}
	return roomy
}
