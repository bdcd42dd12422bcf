package client

import (
	"slices"
	"sync/atomic"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

// routes says where to send each slot's calls. It is immutable, but for its tally and its weights.
type routes struct {
	table *routing.Table
	// runOf indexes the table's runs, and inUse has nil for the table's other nodes.
	runOf [keyslot.Count]uint16
	inUse []*node
	// nodes[:regular] are in everyday use, and begin with the busy owners. The rest are
	// configured addresses that the cluster does not advertise, kept for when those all fail.
	nodes         []*node
	busy, regular int
	// traffic is nil if every node is in use.
	traffic *traffic
	// weighed is nil while no slot is hot.
	weighed atomic.Pointer[weighing]
}

// pick returns the slot's owner, or failing that a node that will forward: a
// member of the slot if possible. It returns avoid only if no other node is up.
func (c *Client) pick(slot uint16, avoid *node) *node {
	r := c.routes.Load()
	if n := c.pickMember(r, slot, avoid); n != nil {
		return n
	}
	start := int(slot)
	if len(r.table.Runs) > 0 {
		// Slots with one owner share a forwarder, which then needs fewer links.
		start = r.table.Runs[r.runOf[slot]].Nodes[0]
	}
	if avoid != nil {
		start = slices.Index(r.nodes, avoid) + 1
	}
	// Replies come in order, so a busy owner's would wait for any call that it forwards.
	for _, group := range [][]*node{r.nodes[r.busy:r.regular], r.nodes[:r.busy], r.nodes[r.regular:]} {
		for i := range group {
			if n := group[(start+i)%len(group)]; n != avoid && n.usable() {
				return n
			}
		}
	}
	if c.replaceFailed(r) {
		return c.pick(slot, avoid)
	}
	if avoid != nil && avoid.isUp() && avoid.life.Err() == nil {
		return avoid
	}
	if known := r.known(); c.strangers.shunned.Load() && len(known) > 0 {
		return known[start%len(known)]
	}
	return r.nodes[start%len(r.nodes)]
}

// pickMember returns nil if none of the slot's members is in use and up.
func (c *Client) pickMember(r *routes, slot uint16, avoid *node) *node {
	if len(r.table.Runs) == 0 {
		return nil
	}
	run := r.table.Runs[r.runOf[slot]]
	if owner := run.Nodes[0]; r.traffic.count(owner) && r.inUse[owner] == nil {
		wait.Signal(c.stale)
	}
	for i := range r.table.Choices(run) {
		n := r.inUse[i]
		if n == nil {
			continue
		}
		if n != avoid && n.usable() {
			return n
		}
		wait.Signal(c.stale)
	}
	return nil
}

// usable reports whether the node is up. If not, it keeps a probe on the way,
// whose answer will tell when the node is back without risking a call.
func (n *node) usable() bool {
	switch {
	case n.isShunned():
		n.client.tryStranger()
	case n.down.Load():
		n.connect().probe()
	default:
		return true
	}
	return false
}

func (n *node) isUp() bool { return !n.down.Load() && !n.isShunned() }

func (r *routes) anyUp() bool { return slices.ContainsFunc(r.nodes, (*node).isUp) }

// belongsToOneNode reports whether the cluster gives an address as that of exactly one node.
func (r *routes) belongsToOneNode(addr string) bool {
	nodes := 0
	for _, n := range r.table.Nodes {
		if n.Addr == addr {
			nodes++
		}
	}
	return nodes == 1
}
