package client

import "time"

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
	if !c.stopwatch.running && call.hold == 0 {
		c.stopwatch = stopwatch{running: true, ahead: c.sent.Len(), sent: time.Since(c.node.client.born), toOwner: call.toOwner}
	}
}

// timeReply is for each reply.
func (c *conn) timeReply(size int) {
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
		c.node.detour.Observe(now-s.sent, size, &client.medianWait)
	}
}
