package clustermap

import (
	"cmp"
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

// Roster lists the nodes by zone and host. A node's relays are mostly near it in
// the list, so they tend to fail when it does, and not otherwise.
func (m *Map) Roster() []engine.NodeID {
	nodes := slices.SortedFunc(slices.Values(m.Nodes), func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Host, b.Host), cmp.Compare(a.Name, b.Name))
	})
	var ids []engine.NodeID
	for _, n := range nodes {
		if n.State == Active {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// Successors has the Successor of each node that has one.
func (m *Map) Successors() map[engine.NodeID]engine.NodeID {
	successors := map[engine.NodeID]engine.NodeID{}
	for _, n := range m.Nodes {
		if n.State != Replaced {
			continue
		}
		if successor, found := m.Holder(n); found {
			successors[n.ID] = successor.ID
		}
	}
	return successors
}
