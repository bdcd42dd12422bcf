package topology

import (
	"slices"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/engine"
)

// While slots change hands an exact table has thousands of runs, and every client would be sent it when the nodes can least
// afford that. So within each stripe of stripeSlots, those with the same members are then routed to one owner.
const stripeSlots = 64

// renderRoutes is renderSlots for regrid's own clients. It adds each slot's
// members, which stock clients would take for replicas to read from. The reply to CLUSTER ROUTES [tag] is
// [[[addr, zone] ...], [[last slot, owner, member ...] ...], tag], with nodes by index, or null if the tag is the same.
// With NEWS it is [routes, capacity, rest, [slot, rate ...], [node, extra ...]], up to 0.5 s old, or null if none is ready.
// Those are in calls a second: what would fill a node, what all but the hot slots are asked, what each of those is,
// and how much busier a node is than its own clients' calls explain.
func (v *view) renderRoutes() (reply []byte, tag string) {
	t := *v.table() // Encode sets the tag.
	reply = t.Encode()
	return reply, t.Tag
}

func (v *view) makeTable() *routing.Table {
	t := new(routing.Table)
	for _, n := range v.nodes {
		t.Nodes = append(t.Nodes, routing.Node{Addr: n.Addr, Zone: n.Zone})
	}
	stripe := 1
	if len(v.runs) > len(v.nodes)+keyslot.Count/stripeSlots {
		stripe = stripeSlots
	}
	var nodes []int
	var line []engine.NodeID
	owned := make([]int64, len(v.nodes))
	for first, end, runs := 0, 0, v.runs; first < keyslot.Count; first = end {
		for runs[0].last < int64(first) {
			runs = runs[1:]
		}
		members, reserve := v.topology.Members(uint16(first)), v.reserve(first)
		for end++; end%stripe != 0 && slices.Equal(v.topology.Members(uint16(end)), members) && v.reserve(end) == reserve; end++ {
		}
		line = succession(line[:0], members, reserve)
		nodes = append(nodes[:0], mainOwner(runs, int64(first), int64(end), owned))
		for _, id := range line {
			if n := v.byID[id]; n != nil && n.place != nodes[0] {
				nodes = append(nodes, n.place)
			}
		}
		if last := len(t.Runs) - 1; last >= 0 && slices.Equal(t.Runs[last].Nodes, nodes) {
			t.Runs[last].Last = end - 1
		} else {
			t.Runs = append(t.Runs, routing.Run{First: first, Last: end - 1, Nodes: slices.Clone(nodes)})
		}
	}
	return t
}

func (v *view) reserve(slot int) engine.NodeID {
	if v.topology.Reserve == nil {
		return 0
	}
	return v.topology.Reserve(uint16(slot))
}

// succession appends a slot's members in the order in which they would own it. A client that guessed wrong after a zone's
// loss would load one survivor with another's sockets.
func succession(line, members []engine.NodeID, reserve engine.NodeID) []engine.NodeID {
	const ownerAndHeir = 2
	line = append(line, members...)
	if at := slices.Index(line, reserve); at > ownerAndHeir {
		line = slices.Insert(slices.Delete(line, at, at+1), ownerAndHeir, reserve)
	}
	return line
}

// mainOwner returns the place of the node that owns most of the slots from first until end. The first of the runs
// has first. owned is room for a count of each node's.
func mainOwner(runs []slotRun, first, end int64, owned []int64) (most int) {
	if most = runs[0].owner.place; end <= runs[0].last+1 {
		return most
	}
	clear(owned)
	for ; first < end; runs = runs[1:] {
		owner, next := runs[0].owner.place, min(runs[0].last+1, end)
		if owned[owner] += next - first; owned[owner] > owned[most] {
			most = owner
		}
		first = next
	}
	return most
}
