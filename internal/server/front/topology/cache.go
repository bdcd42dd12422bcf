package topology

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/regrid/regrid/internal/server/engine"
)

// viewSet is the ways in which one Topology is shown.
type viewSet struct {
	*Topology
	// own is for regrid's clients, and names every node's client port. stock is for all others.
	// fromHere is stock with this node in the counter's place, and alone has only this node, by its client port.
	// withoutSelf is stock for a node that is cut off.
	own, stock, fromHere, alone, withoutSelf func() *view
}

// cache keeps the views of the latest Topology. The zero value is ready, and it is safe for concurrent use.
type cache struct {
	mu     sync.Mutex // so that a crowd makes one view
	latest atomic.Pointer[viewSet]
}

// of returns nil until the cluster is founded.
func (c *cache) of(t *Topology) *viewSet {
	if t == nil || len(t.Nodes) == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	views := c.latest.Load()
	if views == nil || views.Topology != t {
		with := func(counter engine.NodeID) func() *view {
			return sync.OnceValue(func() *view { return newView(t, counter) })
		}
		counter := t.Counter()
		alone := sync.OnceValue(func() *view {
			return newView(&Topology{Self: t.Self, Nodes: []Node{t.node(t.Self)}, Epoch: t.Epoch}, 0)
		})
		withoutSelf := sync.OnceValue(func() *view {
			others := t.withoutSelf()
			return newView(others, others.Counter())
		})
		views = &viewSet{t, with(0), with(counter), with(t.Self), alone, withoutSelf}
		if t.node(counter).ClusterAddr == "" || !slices.Contains(t.Owners[:], t.Self) {
			views.fromHere = views.stock // Other clients ask just the owners, at their listed addresses.
		}
		c.latest.Store(views)
	}
	return views
}
