package topology

import (
	"slices"
	"sync/atomic"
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
	cutOff  atomic.Bool
}

// NewGuide calls no function. All but fitness may block, which returns nil until it is known. execute returns once each request has its status.
func NewGuide(current func() *Topology, fitness func() *[]engine.Fitness, execute func([]*engine.Request)) *Guide {
	return &Guide{current: current, fitness: fitness, checkup: checkup{execute: execute}}
}

// ReadsNoSlot reports whether this node is of a cluster, and reaches a majority for none of its slots. It may block.
func (g *Guide) ReadsNoSlot() bool {
	t := g.current()
	return t != nil && len(t.Nodes) > 0 && g.checkup.of(t).servesNone()
}

// SetCutOff says whether CLUSTER SLOTS is to leave this node out, for stock clients that route by it.
func (g *Guide) SetCutOff(cutOff bool) { g.cutOff.Store(cutOff) }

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
