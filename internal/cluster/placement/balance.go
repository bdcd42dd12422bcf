package placement

import (
	"slices"

	"github.com/regrid/regrid/internal/paxos"
)

const (
	// balanceMargin is by how many times a slot's rate its owner must be busier
	// than the receiver. At 1 a move would merely swap the two nodes' roles, and
	// noise would then move the slot back.
	balanceMargin = 1.3
	// A slot is worth a hand-over if it has minShare of the rate of its owner's
	// busiest. A share of the whole load would leave many equal slots where they are.
	minShare = 0.1
)

// HotSlot is a busy slot.
type HotSlot struct {
	Slot      uint16       `json:"slot"`
	Owner     paxos.NodeID `json:"owner"`
	PerSecond float64      `json:"perSecond"`
	// Takers are the members that could own it now. Without any it stays, but
	// still counts toward its owner's load.
	Takers []paxos.NodeID `json:"takers"`
}

// Balance returns new owners for the slots that should change hands. Each move
// lowers the sum of the squares of the nodes' loads, so steady loads come to rest.
func Balance(hot []HotSlot) map[uint16]paxos.NodeID {
	load, busiest := map[paxos.NodeID]float64{}, map[paxos.NodeID]float64{}
	for _, h := range hot {
		load[h.Owner] += h.PerSecond
		busiest[h.Owner] = max(busiest[h.Owner], h.PerSecond)
	}
	hot = slices.DeleteFunc(slices.Clone(hot), func(h HotSlot) bool { return h.PerSecond < minShare*busiest[h.Owner] })
	moves := map[uint16]paxos.NodeID{}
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

func bestMove(hot []HotSlot, load map[paxos.NodeID]float64, moved map[uint16]paxos.NodeID) (best HotSlot, to paxos.NodeID) {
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
