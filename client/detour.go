package client

import (
	"math/rand/v2"
	"time"
)

// stopwatch times one call of a connection at a time. The connection's mu guards it.
type stopwatch struct {
	running bool
	// ahead counts the replies that come before that of the call.
	ahead   int
	sent    time.Duration
	toOwner bool
}

// timeCall is for a call that is about to be sent.
func (c *conn) timeCall(call *call) {
	if !c.stopwatch.running {
		c.stopwatch = stopwatch{running: true, ahead: c.sent.Len(), sent: time.Since(c.node.client.born), toOwner: call.toOwner}
	}
}

// timeReply is for each reply.
func (c *conn) timeReply() {
	s, client := &c.stopwatch, c.node.client
	if !s.running {
		return
	}
	if s.ahead--; s.ahead >= 0 {
		return
	}
	s.running = false
	now := time.Since(client.born)
	c.node.waited(now-s.sent, now)
	if s.toOwner {
		c.node.detour.Observe(now-s.sent, &client.medianWait)
	}
}

// goRound returns the node for a call that was meant for n: another member, which will
// forward it, if n is its owner and is behind.
func (c *Client) goRound(call *call, n *node) *node {
	r := c.routes.Load()
	if len(r.table.Runs) == 0 || c.config.NoDetours {
		return n
	}
	members := r.table.Runs[r.runOf[call.slot]].Nodes
	call.toOwner = r.inUse[members[0]] == n
	if !call.toOwner || !n.detour.Taken() || !n.idle() {
		return n
	}
	for _, i := range rand.Perm(len(members)) {
		if other := r.inUse[members[i]]; other != nil && other != n && !other.detour.Behind() && other.idle() {
			call.toOwner = false
			return other
		}
	}
	return n
}

// idle reports whether the node is up, and a call would have its open connection to itself.
func (n *node) idle() bool {
	c := n.shared.Load()
	if c == nil || n.down.Load() || !c.greeted.Load() {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failure == nil && !c.watchdog.running
}
