package topology

import (
	"sync"
	"sync/atomic"
)

// viewPair is the two ways in which one Topology is shown.
type viewPair struct {
	*Topology
	// own is for regrid's clients, and names every node's client port. stock is for all others.
	own, stock func() *view
}

// cache keeps the views of the latest Topology. The zero value is ready, and it is safe for concurrent use.
type cache struct {
	mu     sync.Mutex // so that a crowd makes one view
	latest atomic.Pointer[viewPair]
}

// of returns nil until the cluster is founded.
func (c *cache) of(t *Topology) *viewPair {
	if t == nil || len(t.Nodes) == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	views := c.latest.Load()
	if views == nil || views.Topology != t {
		views = &viewPair{t, sync.OnceValue(func() *view { return newView(t, false) }), sync.OnceValue(func() *view { return newView(t, true) })}
		c.latest.Store(views)
	}
	return views
}
