package topology

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// Lag is how old a Topology may be when a node hands it out.
const Lag = 25 * time.Millisecond

// Guide tells a node's clients where to go. It is safe for concurrent use.
type Guide struct {
	current func() *Topology
	fitness func() *[]engine.Fitness
	views   cache
	adviser adviser
	desk    newsDesk
	checkup checkup
}

// NewGuide calls no function. All but fitness may block, which returns nil until it is known. execute returns once each request has its status.
func NewGuide(current func() *Topology, fitness func() *[]engine.Fitness, execute func([]*engine.Request)) *Guide {
	return &Guide{current: current, fitness: fitness, checkup: checkup{execute: execute}}
}

// CountsElsewhere reports whether this node must leave stock clients' DBSIZE to another, and gives its address. It may block.
//
// All nodes without a cluster port are listed by their client ports, so only the first of them may count. That does not
// go by who is up or owns slots, since two nodes can disagree on that. See journal/bugs/sums-repeat-keys-without-cluster-ports.md.
func (g *Guide) CountsElsewhere() (addr string, elsewhere bool) {
	t := g.current()
	if t == nil || len(t.Nodes) == 0 || t.node(t.Self).ClusterAddr != "" {
		return "", false
	}
	first := t.Nodes[slices.IndexFunc(t.Nodes, func(n Node) bool { return n.ClusterAddr == "" })]
	return first.Addr, first.ID != t.Self
}
