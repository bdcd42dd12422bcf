package placement

import (
	"cmp"
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

// Reserve returns the member that should own a slot if its owner and its heir are lost with their zone, or zero.
func (t *Table) Reserve(slot uint16) engine.NodeID { return t.lists[t.listOf[slot]].reserve }

// zoneShare is what a lost zone leaves to one node.
type zoneShare struct {
	fromZone string
	to       engine.NodeID
}

// nameReserves gives each stripe of such slots to the member that would otherwise get least from that zone.
// A group often has two members in one of the other zones and one in the next, so equal shares would favour the first.
func (t *Table) nameReserves(zones map[engine.NodeID]string) {
	inherited := map[zoneShare]int{}
	var orphans [][]uint16
	for slots := range t.stripes {
		switch line := t.Members(slots[0]); {
		case len(line) < 3 || zones[line[0]] == "":
		case zones[line[1]] == zones[line[0]]:
			orphans = append(orphans, slots)
		default:
			inherited[zoneShare{zones[line[0]], line[1]}] += len(slots)
		}
	}
	for _, slots := range orphans {
		l := t.lists[t.listOf[slots[0]]]
		zone := zones[l.members[0]]
		if left := slices.DeleteFunc(slices.Clone(l.members), func(id engine.NodeID) bool { return zones[id] == zone }); 2*len(left) > len(l.members) {
			l.reserve = slices.MinFunc(left, func(a, b engine.NodeID) int {
				return cmp.Or(cmp.Compare(l.tiers[a], l.tiers[b]), cmp.Compare(inherited[zoneShare{zone, a}], inherited[zoneShare{zone, b}]))
			})
			inherited[zoneShare{zone, l.reserve}] += len(slots)
			t.set(l, slots...)
		}
	}
}

// stripes yields the runs of slots that have one list, and lie in one engine.Stripe.
func (t *Table) stripes(yield func([]uint16) bool) {
	slots := make([]uint16, 0, engine.Slots)
	for slot := range uint16(engine.Slots) {
		slots = append(slots, slot)
		if next := slot + 1; next%engine.Stripe == 0 || t.listOf[next] != t.listOf[slot] {
			if !yield(slots) {
				return
			}
			slots = slots[len(slots):]
		}
	}
}
