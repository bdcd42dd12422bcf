package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

const (
	// A slot moves only if its owner is busier than the receiver by balanceMargin times the
	// slot's rate. At 1 a move would merely swap the two nodes' roles, and noise would then
	// move the slot back.
	balanceMargin = 1.3
	// A slot is worth a hand-over if it has minShare of the rate of its owner's
	// busiest. A share of the whole load would leave many equal slots where they are.
	minShare = 0.1
)

// HotSlot is a busy slot.
type HotSlot struct {
	Slot      uint16        `json:"slot"`
	Owner     engine.NodeID `json:"owner"`
	PerSecond float64       `json:"perSecond"`
	// Takers are the members that could own it now. Without any it stays, but
	// still counts toward its owner's load.
	Takers []engine.NodeID `json:"takers"`
}

// Balance returns new owners for the slots that should change hands. Each move
// lowers the sum of the squares of the nodes' loads, so steady loads come to rest.
func Balance(hot []HotSlot) map[uint16]engine.NodeID { return level(weigh(hot)) }

// Heirs returns new heirs for the slots that would pile up on one node if their owner failed, alone
// or with its zone. Balance would spread them too, but only after seconds of overload.
func Heirs(hot []HotSlot, members func(slot uint16) []engine.NodeID, zone func(engine.NodeID) string) map[uint16]engine.NodeID {
	hot, load := weigh(hot)
	byOwner, together := map[engine.NodeID][]HotSlot{}, map[engine.NodeID]bool{}
	for _, h := range hot {
		line := members(h.Slot)
		if len(line) < 2 || !slices.Contains(h.Takers, line[1]) {
			continue
		}
		elsewhere := slices.DeleteFunc(slices.Clone(h.Takers), func(id engine.NodeID) bool { return zone(id) == zone(h.Owner) })
		if 2*len(elsewhere) > len(line) { // The slot would outlive the zone.
			h.Takers, together[h.Owner] = elsewhere, true
		}
		byOwner[h.Owner] = append(byOwner[h.Owner], h)
	}
	heirs, inherited := map[uint16]engine.NodeID{}, map[zoneShare]float64{}
	for _, owner := range slices.Sorted(maps.Keys(byOwner)) {
		// What its zone's other owners leave to a node counts half, since each may also fail alone.
		before := map[engine.NodeID]float64{}
		for _, h := range byOwner[owner] {
			for _, id := range h.Takers {
				before[id] = load[id] + inherited[zoneShare{zone(owner), id}]/2
			}
		}
		after := maps.Clone(before)
		maps.Copy(heirs, divide(byOwner[owner], members, after))
		for id := range after {
			if together[owner] {
				inherited[zoneShare{zone(owner), id}] += after[id] - before[id]
			}
		}
	}
	return heirs
}

// divide returns new heirs for one owner's slots, and adds what each node inherits to its load.
func divide(slots []HotSlot, members func(slot uint16) []engine.NodeID, load map[engine.NodeID]float64) map[uint16]engine.NodeID {
	heirs := map[uint16]engine.NodeID{}
	for i, h := range slots {
		heir := members(h.Slot)[1]
		if !slices.Contains(h.Takers, heir) {
			heir = slices.MinFunc(h.Takers, func(a, b engine.NodeID) int { return cmp.Compare(load[a], load[b]) })
			heirs[h.Slot] = heir
		}
		slots[i].Owner = heir
		load[heir] += h.PerSecond
	}
	maps.Copy(heirs, level(slots, load))
	return heirs
}

// weigh returns the slots that are worth moving, and each node's load from all.
func weigh(hot []HotSlot) ([]HotSlot, map[engine.NodeID]float64) {
	load, busiest := map[engine.NodeID]float64{}, map[engine.NodeID]float64{}
	for _, h := range hot {
		load[h.Owner] += h.PerSecond
		busiest[h.Owner] = max(busiest[h.Owner], h.PerSecond)
	}
	return slices.DeleteFunc(slices.Clone(hot), func(h HotSlot) bool { return h.PerSecond < minShare*busiest[h.Owner] }), load
}

func level(hot []HotSlot, load map[engine.NodeID]float64) map[uint16]engine.NodeID {
	moves := map[uint16]engine.NodeID{}
	for {
		h, taker := bestMove(hot, load, moves)
		if taker == 0 {
			return moves
		}
		moves[h.Slot] = taker
		load[h.Owner] -= h.PerSecond
		load[taker] += h.PerSecond
	}
}

func bestMove(hot []HotSlot, load map[engine.NodeID]float64, moved map[uint16]engine.NodeID) (best HotSlot, to engine.NodeID) {
	most := 0.0
	for _, h := range hot {
		if moved[h.Slot] != 0 {
			continue
		}
		for _, taker := range h.Takers {
			gap := load[h.Owner] - load[taker]
			if gain := h.PerSecond * (gap - h.PerSecond); gap > balanceMargin*h.PerSecond && gain > most {
				best, to, most = h, taker, gain
			}
		}
	}
	return best, to
}
