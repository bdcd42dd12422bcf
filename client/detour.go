package client

import "github.com/regrid/regrid/internal/routing"

// weighing has the weights for some loads, and for the nodes that were up at a value of Client.changes.
type weighing struct {
	routing.Weights
	loads   routing.Loads
	changes uint64
}

func (c *Client) weigh(r *routes, loads routing.Loads) *weighing {
	if len(loads.Hot) == 0 {
		return nil
	}
	changes := c.changes.Load()
	return &weighing{r.table.Weigh(loads, func(i int) bool { return r.inUse[i] == nil || !r.inUse[i].down.Load() }), loads, changes}
}

// draw returns the member that the weights give for a call, or nil.
func (c *Client) draw(r *routes, slot uint16) *node {
	w := r.weighed.Load()
	if w == nil {
		return nil
	}
	if old := w; old.changes != c.changes.Load() {
		w = c.weigh(r, old.loads)
		r.weighed.CompareAndSwap(old, w)
	}
	if i, drawn := w.Draw(slot); drawn {
		return r.inUse[i]
	}
	return nil
}

// goRound returns the node for a call that was meant for n. That may be another member, which will forward it.
func (c *Client) goRound(call *call, n *node) *node {
	r := c.routes.Load()
	if len(r.table.Runs) == 0 || c.config.NoDetours {
		return n
	}
	members := r.table.Runs[r.runOf[call.slot]].Nodes
	n = routing.GoRound(n, c.draw(r, call.slot), len(members), func(i int) *node { return r.inUse[members[i]] })
	call.toOwner = r.inUse[members[0]] == n
	return n
}

// Detour implements routing.Member, as does Load.
func (n *node) Detour() *routing.Detour { return &n.detour }

func (n *node) Load() (open int, ready bool) {
	if !n.usable() {
		return 0, false
	}
	c := n.connect()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sent.Len() + c.unsent.Len(), c.failure == nil && c.greeted.Load()
}
