package client

import "github.com/regrid/regrid/internal/routing"

// weighing has the weights for some loads, and for the nodes that were up at a value of Client.changes.
type weighing struct {
	routing.Weights
	loads   routing.Loads
	changes uint64
}

func (c *Client) weigh(r *routes, loads routing.Loads) *weighing {
	if len(loads.Hot) == 0 || c.config.NoDetours {
		return nil
	}
	changes := c.changes.Load()
	return &weighing{r.table.Weigh(loads, func(i int) bool { return r.inUse[i] == nil || !r.inUse[i].down.Load() }), loads, changes}
}

// goRound returns the node for a call that was meant for n. If its slot is hot, that may be another member, which will forward it.
func (c *Client) goRound(slot uint16, n *node) *node {
	r := c.routes.Load()
	w := r.weighed.Load()
	if w == nil {
		return n
	}
	if old := w; old.changes != c.changes.Load() {
		w = c.weigh(r, old.loads)
		r.weighed.CompareAndSwap(old, w)
	}
	if i, drawn := w.Draw(slot); drawn && r.inUse[i] != nil && !n.crowded() {
		if other := r.inUse[i]; other.connect().greeted.Load() && !other.crowded() {
			return other
		}
	}
	return n
}

// crowded reports whether the calls to a node share packets.
func (n *node) crowded() bool {
	c := n.connect()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sent.Len()+c.unsent.Len() >= routing.Crowd
}
