package placement

import (
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestOwnersAndHeirsComeFromTheBestTier(t *testing.T) {
	var nodes []Node
	for i, zone := range "aabbc" {
		nodes = append(nodes, Node{ID: engine.NodeID(i + 1), Host: fmt.Sprint(i), Zone: string(zone)})
	}
	layout := Plan(Layout{}, nodes, 5)
	type distances = map[engine.NodeID]Distance
	for name, c := range map[string]struct {
		sites         Sites
		owners, heirs int // the nodes from 1 to this share the places evenly
	}{
		"one far":          {Sites{Distances: distances{5: 60}}, 4, 4},
		"two far":          {Sites{Distances: distances{1: 2, 4: 60, 5: 30}}, 3, 3},
		"all far apart":    {Sites{Distances: distances{1: 60, 2: 60, 3: 60, 4: 70, 5: 90}}, 5, 5},
		"a little further": {Sites{Distances: distances{5: 5}}, 5, 5},
		"one not measured": {Sites{Distances: distances{2: 60, 3: 60, 4: 60, 5: 60}}, 5, 5},
		"preferred":        {Sites{Distances: distances{1: 60, 2: 60}, Preferred: map[engine.NodeID]bool{1: true, 2: true}}, 2, 2},
		"one preferred":    {Sites{Distances: distances{5: 60}, Preferred: map[engine.NodeID]bool{1: true}}, 1, 4},
	} {
		// The balancer's old choices count only within the best tier.
		table := NewTable(layout, c.sites).With(map[uint16]engine.NodeID{7: 5}, map[uint16]engine.NodeID{8: 5})
		owned := map[engine.NodeID]int{}
		for slot := range uint16(engine.Slots) {
			members := table.Members(slot)
			if int(members[0]) > c.owners || int(members[1]) > c.heirs || len(members) != 5 {
				t.Fatalf("%s: slot %d has the order %v", name, slot, members)
			}
			owned[members[0]]++
		}
		for id := range engine.NodeID(c.owners) {
			if share := engine.Slots / c.owners; owned[id+1] < share*99/100 {
				t.Errorf("%s: the shares are %v", name, owned)
			}
		}
	}
}
