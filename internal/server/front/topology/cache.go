package topology

import (
	"sync"
	"sync/atomic"
)

// Views are the ways in which one Topology is shown.
type Views struct {
	*Topology
	// Own is for regrid's clients, and names every node's client port. Stock is for all others.
	Own, Stock func() *View
}

// Cache keeps the views of the latest Topology. The zero value is ready, and it is safe for concurrent use.
type Cache struct {
	mu     sync.Mutex // so that a crowd makes one view
	latest atomic.Pointer[Views]
}

// Of returns nil until the cluster is founded.
func (c *Cache) Of(t *Topology) *Views {
	if t == nil || len(t.Nodes) == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	views := c.latest.Load()
	if views == nil || views.Topology != t {
		views = &Views{t, sync.OnceValue(func() *View { return newView(t, false) }), sync.OnceValue(func() *View { return newView(t, true) })}
		c.latest.Store(views)
	}
	return views
}

// Latest returns what Of last did, or nil. It never waits.
func (c *Cache) Latest() *Views { return c.latest.Load() }
