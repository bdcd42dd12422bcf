// Package topology tells clients who owns what: it renders the replies to CLUSTER SLOTS and its relatives.
package topology

import (
	"cmp"
	"slices"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/engine"
)

// Topology is an immutable snapshot of who owns what, as advice for clients. It
// is nil or has no nodes until the cluster is founded.
type Topology struct {
	// Cluster tells this cluster from every other.
	Cluster uint64
	Self    engine.NodeID
	Nodes   []Node
	// Owners has each slot's owner. A slot whose owner is not among Nodes is
	// reported as Self's, since any node serves any key.
	Owners [keyslot.Count]engine.NodeID
	// Members returns the nodes that should hold a slot.
	Members func(slot uint16) []engine.NodeID
	// Reserve returns the member that takes a slot whose owner and heir are both gone, or zero. It may be nil.
	Reserve func(slot uint16) engine.NodeID
	// Epoch is the version of the cluster map.
	Epoch uint64
	// Elders are the nodes that have served for longest, in that order.
	Elders []engine.NodeID
	// Loads returns the latest, for these Nodes. It may be nil.
	Loads func() routing.Loads
}

// Counter returns the one owner that stock clients are to know by its client port. Such a client sends DBSIZE
// to every owner, and adds the replies up. A client port answers for the whole cluster, and a cluster port
// refuses, so no sum is wrong however old the client's list is. See journal/cluster-port.md.
//
// It is the eldest, unless another has no cluster port.
func (t *Topology) Counter() engine.NodeID {
	rank := func(n Node) int {
		if n.ClusterAddr == "" {
			return -1
		} else if i := slices.Index(t.Elders, n.ID); i >= 0 {
			return i
		}
		return len(t.Elders)
	}
	return slices.MinFunc(t.owningNodes(), func(a, b Node) int { return cmp.Compare(rank(a), rank(b)) }).ID
}

// withoutSelf gives this node's slots to the next one, which also becomes the eldest. A client asks that first, and if
// it is cut off too, is sent on in turn. It returns t if there is no other node.
func (t *Topology) withoutSelf() *Topology {
	i := slices.IndexFunc(t.Nodes, func(n Node) bool { return n.ID == t.Self })
	others := slices.DeleteFunc(slices.Concat(t.Nodes[i+1:], t.Nodes[:max(i, 0)]), func(n Node) bool { return n.Down })
	if len(others) == 0 {
		return t
	}
	// Self stands in for any owner that is not among the nodes.
	return &Topology{Cluster: t.Cluster, Self: others[0].ID, Nodes: others, Owners: t.Owners, Epoch: t.Epoch, Elders: []engine.NodeID{others[0].ID}}
}

// owningNodes returns those that own a slot, of which there is at least one.
func (t *Topology) owningNodes() []Node {
	owns := map[engine.NodeID]bool{}
	for slot, id := range &t.Owners {
		if slot == 0 || id != t.Owners[slot-1] {
			owns[id] = true
		}
	}
	for id := range owns {
		owns[t.node(id).ID] = true
	}
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(n Node) bool { return !owns[n.ID] })
}

// node returns Self in place of one that is not known.
func (t *Topology) node(id engine.NodeID) Node {
	for _, id := range [...]engine.NodeID{id, t.Self} {
		if i := slices.IndexFunc(t.Nodes, func(n Node) bool { return n.ID == id }); i >= 0 {
			return t.Nodes[i]
		}
	}
	return t.Nodes[0]
}

// Node is a member of the cluster, as clients see it.
type Node struct {
	ID   engine.NodeID
	Zone string
	// Addr is the host and port that clients dial.
	Addr string
	// ClusterAddr is that of its cluster port, or empty if clients are not to be sent there.
	ClusterAddr string
	// Down is set if the node is known not to answer.
	Down bool
}
