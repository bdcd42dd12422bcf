package client

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

// Any node forwards, so a stale route costs only a hop. Refreshes are
// therefore rare, and rarer the longer the reply.
const (
	refreshGap      = time.Second
	refreshPerRange = time.Millisecond
	// quietRefresh is the number of gaps between refreshes while nothing fails.
	quietRefresh = 30
	// failoverTime lets the cluster settle on new owners before it is asked.
	failoverTime = 400 * time.Millisecond
)

// routes says where to send each slot's calls. It is immutable.
type routes struct {
	// nodes[:regular] are in everyday use. The rest are configured addresses
	// that the cluster does not advertise, kept for when those all fail.
	nodes   []*node
	regular int
	// owner is one more than an index of nodes, or zero to use any.
	owner  [keyslot.Count]uint8
	ranges int
}

// pick returns the slot's owner, or failing that a node that will forward. It
// returns avoid only if no other node is up.
func (c *Client) pick(slot uint16, avoid *node) *node {
	r := c.routes.Load()
	if i := r.owner[slot]; i > 0 {
		owner := r.nodes[i-1]
		if owner != avoid && owner.usable() {
			return owner
		}
		signal(c.stale)
	}
	start := int(slot)
	if avoid != nil {
		start = slices.Index(r.nodes, avoid) + 1
	}
	for _, group := range [][]*node{r.nodes[:r.regular], r.nodes[r.regular:]} {
		for i := range group {
			if n := group[(start+i)%len(group)]; n != avoid && n.usable() {
				return n
			}
		}
	}
	if avoid != nil && !avoid.down.Load() && avoid.life.Err() == nil {
		return avoid
	}
	return r.nodes[start%len(r.nodes)]
}

// usable reports whether the node is up. If not, it keeps a ping on the way,
// whose answer will tell when the node is back without risking a call.
func (n *node) usable() bool {
	if !n.down.Load() {
		return true
	}
	n.connect().probe()
	return false
}

func (r *routes) anyUp() bool {
	return slices.ContainsFunc(r.nodes, func(n *node) bool { return !n.down.Load() })
}

// keepRoutes refreshes the routes soon after trouble, and now and then while
// the client is in use.
func (c *Client) keepRoutes() {
	var failed *node
	for {
		gap := refreshGap + time.Duration(c.routes.Load().ranges)*refreshPerRange
		select {
		case <-c.life.Done():
			return
		case <-c.stale:
		case <-time.After(jitter(quietRefresh * gap)):
		}
		if !c.used.Swap(false) || c.pause(c.life, jitter(failoverTime)) != nil {
			continue
		}
		n := c.pick(uint16(time.Now().UnixMicro()%keyslot.Count), failed)
		if failed = nil; c.refresh(c.life, n) != nil {
			failed = n
		}
		if c.pause(c.life, jitter(gap)) != nil {
			return
		}
	}
}

// refresh asks a node for the owners. A node that answers but knows none, as
// before init, leaves the routes as they are.
func (c *Client) refresh(ctx context.Context, n *node) error {
	call := newCall(plain, "")
	defer call.free()
	if c.config.NoDiscovery {
		n.exchange(ctx, call.word("PING"))
		return call.failure
	}
	n.exchange(ctx, call.word("CLUSTER").word("SLOTS"))
	if call.failure != nil || call.reply.Kind == resp.Error {
		return call.failure
	}
	t, err := parseTopology(call.reply, n.addr)
	if err == nil && len(t.ranges) > 0 {
		c.install(t)
	}
	return err
}

// install replaces the routes, keeping the nodes that stay in use. One
// goroutine at a time calls it.
func (c *Client) install(t topology) {
	unused := make(map[string]*node)
	for _, n := range c.routes.Load().nodes {
		unused[n.addr] = n
	}
	regular := c.choose(slices.Collect(maps.Keys(t.owns)), t.owns)
	spare := slices.DeleteFunc(slices.Clone(c.config.Addrs), func(addr string) bool { return slices.Contains(regular, addr) })
	r := &routes{regular: len(regular), ranges: len(t.ranges)}
	index := make(map[string]uint8)
	for i, addr := range regular {
		index[addr] = uint8(i + 1)
	}
	for _, addr := range slices.Concat(regular, c.choose(spare, nil)) {
		n := unused[addr]
		if n == nil {
			n = c.newNode(addr)
		}
		delete(unused, addr)
		r.nodes = append(r.nodes, n)
	}
	for _, owned := range t.ranges {
		for slot := owned.first; slot <= owned.last; slot++ {
			r.owner[slot] = index[owned.addr]
		}
	}
	c.routes.Store(r)
	for _, n := range unused {
		n.retire(errRetired)
	}
}

// choose returns at most MaxNodes addresses, owners first. The order is random
// between clients, so that they spread over a large cluster, and steady within
// one, so that a refresh seldom changes its connections.
func (c *Client) choose(addrs []string, owns map[string]bool) []string {
	rank := func(addr string) uint64 {
		r := maphash.String(c.seed, addr) >> 1
		if !owns[addr] {
			r |= 1 << 63
		}
		return r
	}
	slices.SortFunc(addrs, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	return addrs[:min(len(addrs), c.config.MaxNodes)]
}
