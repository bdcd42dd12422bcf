package placement

import (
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

// Heirs returns new heirs for the slots that would pile up on one node if their owner
// failed. Balance would spread them too, but only after seconds of overload.
func Heirs(hot []HotSlot, members func(slot uint16) []engine.NodeID) map[uint16]engine.NodeID {
	hot, load := weigh(hot)
	estates := map[engine.NodeID][]HotSlot{}
	for _, h := range hot {
		if line := members(h.Slot); len(line) > 1 && slices.Contains(h.Takers, line[1]) {
			estates[h.Owner] = append(estates[h.Owner], h)
		}
	}
	heirs := map[uint16]engine.NodeID{}
	for _, estate := range estates {
		after := map[engine.NodeID]float64{}
		for _, h := range estate {
			for _, id := range h.Takers {
				after[id] = load[id]
			}
		}
		for i, h := range estate {
			estate[i].Owner = members(h.Slot)[1]
			after[estate[i].Owner] += h.PerSecond
		}
		maps.Copy(heirs, level(estate, after))
	}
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
