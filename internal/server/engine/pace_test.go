package engine

import (
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/timing"
)

const pacedSlots = 200

// place puts slots 1 to pacedSlots on the given members.
func (c *trio) place(members ...NodeID) {
	for _, n := range c.nodes {
		n.SetPlacement(func(slot uint16) []NodeID {
			if slot == 0 {
				return trioIDs
			} else if slot <= pacedSlots {
				return members
			}
			return nil
		})
	}
}

// stepsToMove counts the steps until node 1's slots have only the members 1 and 2.
func stepsToMove(t *testing.T, busy, dead bool) (steps int) {
	c := newTrio(t, ignore, ignore)
	c.place(trioIDs...)
	for _, n := range c.nodes {
		n.Found()
	}
	step := func() {
		if busy {
			c.nodes[1].Submit(&Request{Slot: 1, Kind: Read, Key: []byte("uk"), Op: (&op.Op{Code: op.Get}).Append(nil)})
		}
		c.step(t)
	}
	for range 2 * shortestTenure / timing.BusyTick {
		step()
	}
	if dead {
		for _, id := range trioIDs[:2] {
			c.nodes[id].PeerDown(3)
			c.nodes[3].PeerDown(id)
		}
	}
	c.place(1, 2)
	for moving := pacedSlots; moving > 0; steps++ {
		step()
		if steps > int(2*spreadOver/timing.BusyTick) {
			t.Fatalf("%d slots never moved", moving)
		}
		moving = 0
		c.nodes[1].Report(func(r *SlotReport) {
			if r.Slot != 0 && (!r.Serving || r.Moving) {
				moving++
			}
		})
	}
	return steps
}

func TestMovesArePacedOnlyForClients(t *testing.T) {
	paced := int(pacedSlots * longestGap / timing.BusyTick)
	if steps := stepsToMove(t, true, false); steps < paced*9/10 || steps > paced*5/4 {
		t.Errorf("with clients the moves took %d steps, not about %d", steps, paced)
	}
	if steps := stepsToMove(t, false, false); steps > paced/10 {
		t.Errorf("without clients the moves took %d steps", steps)
	}
	if steps := stepsToMove(t, true, true); steps > paced/10 {
		t.Errorf("away from a member that has just died, the moves took %d steps", steps)
	}
}
