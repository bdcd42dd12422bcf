//go:build linux

package drive

import (
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

// client is one simulated program. It knows only what it has been told or has met itself, and acts
// on that by the Go client's rules. See journal/load-generator.md.
type client struct {
	// mailbox is unused unless lone calls go by datagram.
	mailbox
	view
	// links has one for each node.
	links      []link
	ids        ids
	budget     routing.Budget
	medianWait routing.Median
	// turn is the node of its last call, if it has no routes.
	turn int
}

// makeClients makes the worker's share of them, and at least one.
func (l *loop) makeClients() (err error) {
	count := max(l.cfg.share(l.worker, l.cfg.Simulated()), 1)
	l.connected, l.dialed = count, make(chan dialed, count*len(l.nodes))
	if l.cfg.Datagrams > 0 {
		l.connected, l.datagrams = 1, new(datagrams)
		if l.datagrams.sockets, err = newUDPSockets(l.nodes[0].addr, l.worker); err != nil {
			return err
		}
	}
	first := l.newsOf(&l.cfg.Routes, routing.Loads{})
	for range count {
		l.clients = append(l.clients, l.newClient(first))
	}
	for _, c := range l.clients[:l.connected] {
		for i, n := range l.nodes {
			n.unopened.Push(&c.links[i])
		}
	}
	if l.datagrams != nil {
		return l.openMailboxes()
	}
	return nil
}

func (l *loop) newClient(first *news) *client {
	c := &client{links: make([]link, len(l.nodes)), ids: newIDs(l.cfg.IDs, l.cfg.turnsOfLanes()), turn: rand.N(len(l.nodes))}
	c.begin(first, Now())
	for i, n := range l.nodes {
		c.links[i] = link{loop: l, client: c, node: n}
	}
	return c
}

// nextClient returns the client of a new operation.
func (l *loop) nextClient() *client {
	switch {
	case l.phase.Stage != Load:
		return l.clients[l.bulkTurn%l.connected]
	case l.phase.Rate > 0:
		return l.clients[l.arrivals.random.IntN(len(l.clients))]
	}
	return l.callers.Pop()
}

// choose returns the link for a call: to its slot's owner, or else to a member, or else
// to any node. It returns nil if the client has no connection that it could use.
func (l *loop) choose(c *client, slot uint16, avoid *link) *link {
	members := c.routes.choicesOf(slot)
	if l.cfg.Sharded {
		if owner := &c.links[members[0]]; owner.usable() {
			return owner
		}
		return nil
	}
	for _, i := range members {
		if k := &c.links[i]; k != avoid && k.usable() {
			return k
		}
		c.noteTrouble(l.now)
	}
	for range c.links {
		c.turn = (c.turn + 1) % len(c.links)
		if k := &c.links[c.turn]; k != avoid && k.usable() {
			return k
		}
	}
	return c.lastResort(avoid, members)
}

// lastResort returns the link to avoid if that is up, and else one whose node is only silent.
func (c *client) lastResort(avoid *link, members []int) *link {
	if avoid != nil && !avoid.down {
		return avoid
	}
	first := c.turn
	if len(members) > 0 {
		first = members[0]
	}
	for i := range c.links {
		if k := &c.links[(first+i)%len(c.links)]; k.conn != nil {
			return k
		}
	}
	return nil
}

func (c *client) anyUp() bool {
	for i := range c.links {
		if !c.links[i].down {
			return true
		}
	}
	return false
}

// goRound returns the link for a task that was meant for k.
func (l *loop) goRound(t *task, k *link) *link {
	if !l.cfg.ToOwner || l.cfg.NoDetours || l.phase.Stage != Load || t.retried {
		return k
	}
	c := t.client
	var drawn *link
	if i, ok := c.weighed().Draw(t.op.Slot); ok && c.routes.inUse[i] != unused {
		drawn = &c.links[c.routes.inUse[i]]
	}
	members := c.routes.choicesOf(t.op.Slot)
	chosen := routing.GoRound(k, drawn, len(members), func(i int) *link { return &c.links[members[i]] })
	if chosen != k {
		t.second.Detours++
	}
	return chosen
}

func (c *client) weighed() routing.Weights {
	if !c.weightsHold {
		c.weights, c.weightsHold = c.news.weigh(func(node int) bool { return !c.links[node].down }), true
	}
	return c.weights
}

// age is the clock of the clients' budgets and redials.
func (l *loop) age() time.Duration { return l.now - l.born }
