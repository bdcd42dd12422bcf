package placement

import (
	"maps"
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

// A node is strained from strainedBusy on, and may be given work up to roomyBusy. The gap between
// them keeps a slot from coming straight back.
const strainedBusy, roomyBusy = 0.95, 0.9

// Load is how hard a node works.
type Load struct {
	// Busy is the share of its workers' time that is taken, or 1 if it is refusing commands.
	Busy float64 `json:"busy"`
	// These are the parts of that time which grow with the load. The rest says little, since a node
	// with time to spare takes more turns. A node of release 8 tells neither.
	Sockets float64 `json:"sockets,omitempty"`
	Steps   float64 `json:"steps,omitempty"`
	// PerSecond is the operations that it runs as owner.
	PerSecond float64 `json:"perSecond"`
	// Refused is the commands a second that it has no room for.
	Refused float64 `json:"refused,omitempty"`
	// Calls is the reads and writes a second that it takes from clients, whoever owns their slots.
	Calls float64 `json:"calls,omitempty"`
}

// demand is what the node is asked to run, for each operation that it does. Most refusals
// are of repeated tries, so they count only up to as many again.
func (l Load) demand() float64 { return 1 + min(l.Refused/max(l.PerSecond, 1), 1) }

// Strained reports that the node has no time to spare.
func (l Load) Strained() bool { return l.Busy >= strainedBusy }

// cost is the most that so many more operations a second would add to Busy. It is less
// in truth, since a part of Busy does not grow with the rate.
func (l Load) cost(perSecond float64) float64 { return l.Busy * perSecond / max(l.PerSecond, 1) }

// BalanceLoads is Balance for nodes that differ. No slot goes to a node whose load is unknown, or that
// is short of time and busier than the owner. Once rates are level, a node that is still strained
// gives a slot to one that has room for it.
func BalanceLoads(hot []HotSlot, loads map[engine.NodeID]Load) map[uint16]engine.NodeID {
	hot = slices.Clone(hot)
	for i, h := range hot {
		// A node that refuses runs no more than the others do, however many hot slots it has.
		hot[i].PerSecond *= loads[h.Owner].demand()
		hot[i].Takers = slices.DeleteFunc(slices.Clone(h.Takers), func(id engine.NodeID) bool {
			load, known := loads[id]
			return !known || load.Busy >= max(loads[h.Owner].Busy, roomyBusy)
		})
	}
	if moves := Balance(hot); len(moves) > 0 {
		return moves
	}
	hot, _ = weigh(hot)
	return relieve(hot, maps.Clone(loads))
}

// relieve moves at most one slot from each strained node.
func relieve(hot []HotSlot, loads map[engine.NodeID]Load) map[uint16]engine.NodeID {
	moves, relieved := map[uint16]engine.NodeID{}, map[engine.NodeID]bool{}
	for _, h := range hot {
		if relieved[h.Owner] || !loads[h.Owner].Strained() {
			continue
		}
		best, after := engine.NodeID(0), Load{Busy: roomyBusy}
		for _, id := range h.Takers {
			load := loads[id]
			if busy := load.Busy + min(load.cost(h.PerSecond), loads[h.Owner].cost(h.PerSecond)); busy < after.Busy {
				best, after = id, Load{Busy: busy, PerSecond: load.PerSecond + h.PerSecond}
			}
		}
		if best != 0 {
			moves[h.Slot], loads[best], relieved[h.Owner] = best, after, true
		}
	}
	return moves
}
