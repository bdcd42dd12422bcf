package client

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

// A cluster may have more nodes than are in use. If those have all failed, others stand in for them.

// benchTime is for how long a node that has been replaced is the last choice. So an outage costs each address a dial a minute.
const benchTime = time.Minute

// bench has the nodes that have been replaced. Its times count from the client's birth.
type bench struct {
	// until is by address. Client.installing guards it.
	until map[string]time.Duration
	// nextLook spares the calls of an outage a search that has just been in vain.
	nextLook atomic.Int64
}

// replaceFailed reports whether other nodes are in use now than in r.
func (c *Client) replaceFailed(r *routes) bool {
	b, now := &c.bench, time.Since(c.born)
	if r.traffic == nil || c.strangers.shunned.Load() || int64(now) < b.nextLook.Load() {
		return false
	}
	c.installing.Lock()
	defer c.installing.Unlock()
	if c.routes.Load() != r {
		return true
	}
	if b.until == nil {
		b.until = map[string]time.Duration{}
	}
	for _, n := range r.nodes[:r.regular] {
		if n.down.Load() {
			b.until[n.addr] = now + benchTime
		}
	}
	c.replaceRoutes(r.table)
	if slices.Equal(r.nodes, c.routes.Load().nodes) {
		b.nextLook.Store(int64(now + routing.LastRedial))
		return false
	}
	return true
}

// demote ranks those on the bench last, but for any that is still in use and has come back.
func (b *bench) demote(ranks map[string]rank, inUse []*node, now time.Duration) {
	maps.DeleteFunc(b.until, func(addr string, until time.Duration) bool {
		return until < now || slices.ContainsFunc(inUse, func(n *node) bool { return n.addr == addr && n.isConnected() })
	})
	for addr := range b.until {
		if _, listed := ranks[addr]; listed {
			ranks[addr] = benched
		}
	}
}
