package client

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// Routes mostly come as news, which travels with calls. Any node forwards, so a stale route costs only a
// hop. Refreshes that take a packet of their own are therefore rare, and rarer the longer the reply.

// keepRoutes follows the news. Where that does not come, it refreshes the routes soon
// after trouble, and now and then while the client is in use.
func (c *Client) keepRoutes() {
	after := func(gaps time.Duration) <-chan time.Time {
		return time.After(routing.Jitter(gaps * c.routes.Load().table.NewsGap()))
	}
	var (
		failed   *node
		quoted   *routing.Table
		question *call
		answered chan news
	)
	ask, refresh, stale := after(1), after(routing.QuietRefresh), c.stale
	for {
		select {
		case <-c.life.Done():
			return
		case <-stale:
			refresh, stale = after(routing.TroubleRefresh), nil
		case <-refresh:
			if troubled := stale == nil; c.used.Load() {
				failed = c.refreshBeside(failed, troubled)
			}
			refresh, stale = after(routing.QuietRefresh), c.stale
		case <-ask:
			quoted = c.routes.Load().table
			question = newCall(plain, "").word("CLUSTER").word("ROUTES").word(quoted.Tag).word("NEWS")
			answered = question.done
			c.rider.Store(question)
		case <-answered:
			switch table, loads, err := quoted.ParseNews(question.reply); {
			case question.failure != nil || question.reply.Kind == resp.Null:
				ask = time.After(routing.NewsAgain)
			case err != nil: // The reply is malformed.
				ask = after(routing.QuietRefresh)
			default:
				if ask = after(1); c.takeNews(table, loads) {
					refresh, stale = after(routing.QuietRefresh), c.stale
				}
			}
			question.free()
			answered = nil
		}
	}
}

// takeNews reports whether the table is a new one, which then accounts for the trouble so far.
func (c *Client) takeNews(table *routing.Table, loads routing.Loads) bool {
	changed := table != c.routes.Load().table
	if changed {
		c.install(table)
		select {
		case <-c.stale:
		default:
		}
	}
	r := c.routes.Load()
	r.weighed.Store(c.weigh(r, loads))
	return changed
}

// refreshBeside asks another node than the one that failed last, and returns that if it fails too.
// A client that sends datagrams opens a connection for this only after trouble.
func (c *Client) refreshBeside(failed *node, troubled bool) *node {
	var n *node
	if c.courier != nil && c.courier.Begun() {
		if n = c.routes.Load().anyConnected(failed); n == nil && !troubled {
			return nil
		}
	}
	if n == nil {
		n = c.pick(rand.N[uint16](keyslot.Count), failed)
	}
	if c.used.Store(false); c.refresh(c.life, n, 0) != nil {
		return n
	}
	return nil
}

// refresh asks a node for the routes. A node that answers but knows none, as
// before init, leaves them as they are.
func (c *Client) refresh(ctx context.Context, n *node, silences int) error {
	call := newCall(plain, "")
	defer call.free()
	call.silences = silences
	if c.config.NoDiscovery {
		n.exchange(ctx, call.word("PING"))
		return call.failure
	}
	known := c.routes.Load().table
	n.exchange(ctx, call.word("CLUSTER").word("ROUTES").word(known.Tag))
	if call.failure != nil || call.reply.Kind == resp.Error {
		return call.failure
	}
	table, err := routing.Parse(call.reply)
	if err != nil {
		return n.unavailable(err)
	}
	c.install(cmp.Or(table, known))
	return nil
}

// install replaces the routes, keeping the nodes that stay in use.
func (c *Client) install(table *routing.Table) {
	c.installing.Lock()
	defer c.installing.Unlock()
	c.replaceRoutes(table)
}

func (c *Client) replaceRoutes(table *routing.Table) {
	old, r := c.routes.Load(), &routes{table: table}
	ranks := rankNodes(table, old.busiest((c.config.MaxNodes+1)/2))
	c.bench.demote(ranks, old.nodes, time.Since(c.born))
	regular := c.choose(ranks)
	spare := map[string]rank{}
	for _, addr := range c.addrs {
		if !slices.Contains(regular, addr) {
			spare[addr] = other
		}
	}
	nodes := map[string]*node{}
	for _, addr := range slices.Concat(regular, c.choose(spare)) {
		if i := slices.IndexFunc(old.nodes, func(n *node) bool { return n.addr == addr }); i >= 0 {
			nodes[addr] = old.nodes[i]
		} else {
			nodes[addr] = c.newNode(addr)
		}
		r.nodes = append(r.nodes, nodes[addr])
	}
	for r.busy < len(regular) && ranks[regular[r.busy]] == busyOwner {
		r.busy++
	}
	r.regular = len(regular)
	if len(ranks) > r.regular {
		r.traffic = newTraffic(len(table.Nodes))
	}
	r.index(nodes)
	if w := old.weighed.Load(); w != nil && slices.Equal(table.Nodes, old.table.Nodes) {
		r.weighed.Store(c.weigh(r, w.loads))
	}
	c.routes.Store(r)
	if len(table.Runs) > 0 {
		c.cluster.table.Store(table)
	}
	if c.courier != nil {
		c.courier.SetTable(table)
	}
	for _, n := range old.nodes {
		if nodes[n.addr] == nil {
			n.retire(errRetired)
		}
	}
}

func (r *routes) index(nodes map[string]*node) {
	for _, n := range r.table.Nodes {
		r.inUse = append(r.inUse, nodes[n.Addr])
	}
	for i, run := range r.table.Runs {
		for slot := run.First; slot <= run.Last; slot++ {
			r.runOf[slot] = uint16(i)
		}
	}
}

// rank is a node's claim to a connection.
type rank int

const (
	benched rank = iota
	other
	owner
	busyOwner
)

// rankNodes ranks the addresses of the nodes that hold slots.
func rankNodes(table *routing.Table, busy []string) map[string]rank {
	ranks := map[string]rank{}
	for _, run := range table.Runs {
		for i, n := range run.Nodes {
			switch addr := table.Nodes[n].Addr; {
			case i > 0:
				ranks[addr] = max(ranks[addr], other)
			case slices.Contains(busy, addr):
				ranks[addr] = busyOwner
			default:
				ranks[addr] = owner
			}
		}
	}
	return ranks
}

// choose returns at most MaxNodes addresses, by rank. The order within a rank is
// random between clients, so that they spread over a large cluster, and steady
// within one, so that a refresh seldom changes its connections.
func (c *Client) choose(ranks map[string]rank) []string {
	addrs := slices.SortedFunc(maps.Keys(ranks), func(a, b string) int {
		return cmp.Or(cmp.Compare(ranks[b], ranks[a]), cmp.Compare(maphash.String(c.seed, a), maphash.String(c.seed, b)))
	})
	return addrs[:min(len(addrs), c.config.MaxNodes)]
}
