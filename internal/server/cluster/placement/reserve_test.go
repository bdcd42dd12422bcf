package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestTheSlotsOfALostZoneAreSharedEvenly(t *testing.T) {
	for _, size := range []int{5, 6, 9, 15, 30, 99} {
		nodes, zones := fleet(size, 1, 3), map[engine.NodeID]string{}
		for _, n := range nodes {
			zones[n.ID] = n.Zone
		}
		table := NewTable(Plan(Layout{}, nodes, 5), Sites{Zones: zones})
		for _, lost := range nodes[:3] {
			owned := map[engine.NodeID]int{}
			for slot := range uint16(engine.Slots) {
				line := append(slices.Clone(table.Members(slot)[:2]), table.Reserve(slot))
				owned[line[slices.IndexFunc(line, func(id engine.NodeID) bool { return zones[id] != lost.Zone })]]++
			}
			if most := slices.Max(slices.Collect(maps.Values(owned))); owned[0] > 0 || most*len(owned) > engine.Slots*102/100 {
				t.Errorf("%d nodes without zone %s own %v", size, lost.Zone, owned)
			}
		}
	}
}
