package topology

import (
	"slices"
	"sort"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/engine"
)

// While slots change hands an exact table has thousands of runs, and every client would be sent it when the nodes can least
// afford that. So within each stripe of stripeSlots, those with the same members are then routed to one owner.
const stripeSlots = 64

// renderRoutes is renderSlots for regrid's own clients. It adds each slot's
// members, which stock clients would take for replicas to read from.
func (v *view) renderRoutes() (reply []byte, tag string) {
	var t routing.Table
	index := make(map[engine.NodeID]int, len(v.nodes))
	for i, n := range v.nodes {
		t.Nodes, index[n.ID] = append(t.Nodes, routing.Node{Addr: n.Addr, Zone: n.Zone}), i
	}
	stripe := 1
	if len(v.runs) > len(v.nodes)+keyslot.Count/stripeSlots {
		stripe = stripeSlots
	}
	var nodes []int
	for first, end := 0, 0; first < keyslot.Count; first = end {
		members := v.topology.Members(uint16(first))
		for end++; end%stripe != 0 && slices.Equal(v.topology.Members(uint16(end)), members); end++ {
		}
		nodes = append(nodes[:0], index[v.mainOwner(int64(first), int64(end))])
		for _, id := range members {
			if i, known := index[id]; known && i != nodes[0] {
				nodes = append(nodes, i)
			}
		}
		if last := len(t.Runs) - 1; last >= 0 && slices.Equal(t.Runs[last].Nodes, nodes) {
			t.Runs[last].Last = end - 1
		} else {
			t.Runs = append(t.Runs, routing.Run{First: first, Last: end - 1, Nodes: slices.Clone(nodes)})
		}
	}
	reply = t.Encode()
	return reply, t.Tag
}

// mainOwner returns the node that owns most of the slots from first until end.
func (v *view) mainOwner(first, end int64) (most engine.NodeID) {
	owned := map[engine.NodeID]int64{}
	for i := sort.Search(len(v.runs), func(i int) bool { return v.runs[i].last >= first }); first < end; i++ {
		owner, next := v.runs[i].owner.ID, min(v.runs[i].last+1, end)
		if owned[owner] += next - first; owned[owner] > owned[most] {
			most = owner
		}
		first = next
	}
	return most
}
