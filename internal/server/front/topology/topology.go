// Package topology tells clients who owns what: it renders the replies to CLUSTER SLOTS and its relatives.
package topology

import (
	"github.com/regrid/regrid/internal/keyslot"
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
	// Epoch is the version of the cluster map.
	Epoch uint64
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
