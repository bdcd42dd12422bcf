package topology

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

// A client port counts the whole cluster, so no list may have two of them as primaries. Where that would take
// more cluster ports than there are, a stock library is shown one primary, and fails over to its replicas.
// Tools and programs that name none are promised the owners.

func (t *Topology) lacksPorts() bool {
	lacks := func(n Node) bool { return n.ClusterAddr == "" }
	return slices.ContainsFunc(t.Nodes[slices.IndexFunc(t.Nodes, lacks)+1:], lacks)
}

// primaryFor spreads the clients' hosts over the owners. All nodes choose alike, so that a client stays where it is.
func (t *Topology) primaryFor(client net.Addr) engine.NodeID {
	host, _, _ := net.SplitHostPort(client.String())
	weight := func(n Node) []byte {
		sum := sha256.Sum256(fmt.Append(nil, n.ID, " ", host))
		return sum[:]
	}
	return slices.MaxFunc(t.owningNodes(), func(a, b Node) int { return bytes.Compare(weight(a), weight(b)) }).ID
}

func newShardView(t *Topology, primary engine.NodeID) *view {
	shard := &Topology{Self: t.Self, Nodes: t.Nodes, Epoch: t.Epoch}
	for slot := range shard.Owners {
		shard.Owners[slot] = primary
	}
	v := newView(shard, 0)
	v.primary = v.runs[0].owner
	return v
}

func (v *view) isReplica(n *nodeView) bool { return v.primary != nil && n != v.primary }

func (v *view) replicas() []*nodeView {
	return slices.DeleteFunc(slices.Clone(v.nodes), func(n *nodeView) bool { return !v.isReplica(n) })
}
