package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestHotSlotsLandEvenlyOnThoseThatOutliveAZoneOrANode(t *testing.T) {
	expectEvenHeirs(t, 2, 4, 3)
	expectEvenHeirs(t, 10, 17, 14)
}

// expectEvenHeirs gives each of five nodes so many hot slots, and bounds those of the busiest survivor.
func expectEvenHeirs(t *testing.T, each, withoutZone, withoutNode int) {
	const zones = "aabbc"
	var nodes []Node
	for i, zone := range zones {
		nodes = append(nodes, Node{ID: engine.NodeID(i + 1), Host: fmt.Sprint(i), Zone: string(zone)})
	}
	table := NewTable(Plan(Layout{}, nodes, 5), Sites{})
	zone := func(id engine.NodeID) string { return nodes[id-1].Zone }
	for seed := range uint64(200) {
		var hot []HotSlot
		owned := map[engine.NodeID]int{}
		for _, slot := range rand.New(rand.NewPCG(seed, 0)).Perm(engine.Slots) {
			if line := table.Members(uint16(slot)); owned[line[0]] < each {
				hot = append(hot, HotSlot{Slot: uint16(slot), Owner: line[0], PerSecond: 1000, Takers: line[1:]})
				owned[line[0]]++
			}
		}
		planned := table.With(nil, Heirs(hot, table.Members, zone))
		if again := Heirs(hot, planned.Members, zone); len(again) > 0 {
			t.Errorf("seed %d: the heirs change again, to %v", seed, again)
		}
		for _, c := range []struct {
			gone []engine.NodeID
			most int
		}{
			{[]engine.NodeID{1, 2}, withoutZone}, {[]engine.NodeID{3, 4}, withoutZone},
			{[]engine.NodeID{1}, withoutNode}, {[]engine.NodeID{4}, withoutNode}, {[]engine.NodeID{5}, withoutNode},
		} {
			after := map[engine.NodeID]int{}
			for _, h := range hot {
				line := planned.Members(h.Slot)
				after[line[slices.IndexFunc(line, func(id engine.NodeID) bool { return !slices.Contains(c.gone, id) })]]++
			}
			if slices.Max(slices.Collect(maps.Values(after))) > c.most {
				t.Errorf("seed %d: without %v, the hot slots are shared as %v", seed, c.gone, after)
			}
		}
	}
}
