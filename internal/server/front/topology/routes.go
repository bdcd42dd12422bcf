package topology

import (
	"slices"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/engine"
)

// renderRoutes is renderSlots for regrid's own clients. It adds each slot's
// members, which stock clients would take for replicas to read from.
func (v *view) renderRoutes() (reply []byte, tag string) {
	var t routing.Table
	index := make(map[engine.NodeID]int, len(v.nodes))
	for i, n := range v.nodes {
		t.Nodes, index[n.ID] = append(t.Nodes, routing.Node{Addr: n.Addr, Zone: n.Zone}), i
	}
	var nodes []int
	for slot, owned := 0, v.runs; slot < keyslot.Count; slot++ {
		if int64(slot) > owned[0].last {
			owned = owned[1:]
		}
		nodes = append(nodes[:0], index[owned[0].owner.ID])
		for _, id := range v.topology.Members(uint16(slot)) {
			if i, known := index[id]; known && i != nodes[0] {
				nodes = append(nodes, i)
			}
		}
		if last := len(t.Runs) - 1; last >= 0 && slices.Equal(t.Runs[last].Nodes, nodes) {
			t.Runs[last].Last = slot
		} else {
			t.Runs = append(t.Runs, routing.Run{First: slot, Last: slot, Nodes: slices.Clone(nodes)})
		}
	}
	reply = t.Encode()
	return reply, t.Tag
}
