package client

import (
	"errors"
	"time"
)

const (
	// silenceChecks is the number of checks within Config.Silence. Counting
	// checks, not time, keeps a pause of this process from being blamed on a node.
	silenceChecks = 8
	// deadAfter is the further silence after which a connection is closed. A
	// working node answers every command within a second.
	deadAfter = 3 * time.Second
)

var errSilent = errors.New("no answer")

// watch runs while the connection has calls, and acts if the node goes silent.
//
// The calls then move to another node, but the connection stays open. The node
// may only have been waiting out another's failover, and its next reply puts
// it back in use with no storm of new connections.
func (c *conn) watch() {
	client := c.node.client
	interval := client.config.Silence / silenceChecks
	// quiet is the silence beyond what the node may rightly hold a command for.
	heard, quiet := c.heard.Load(), -c.hold
	for watching := true; watching && client.pause(c.life, interval) == nil; {
		now := time.Since(client.born)
		if latest := c.heard.Load(); latest != heard {
			c.patience.Heard(quiet, now)
			heard, quiet = latest, -c.hold
		} else {
			quiet += interval
		}
		limit := c.patience.Limit(silenceChecks*interval, now)
		switch watching = c.keepWatching(); {
		case !watching:
		case quiet >= client.config.Silence+deadAfter:
			c.close(c.node.unavailable(errSilent))
		case quiet >= limit:
			c.suspect()
		}
	}
}

// probe sends a ping that nobody waits for, unless an answer is due anyway.
func (c *conn) probe() {
	c.mu.Lock()
	idle := !c.watching && c.failure == nil
	c.mu.Unlock()
	if idle {
		c.submit(newCall(plain, "").word("PING"))
	}
}

func (c *conn) keepWatching() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watching = c.unsent.Len() > 0 || c.sent.Len() > 0
	return c.watching
}

// suspect moves the calls away, unless there is nowhere better: then waiting
// is what lets them finish on a slow network or an overloaded cluster.
func (c *conn) suspect() {
	c.node.down.Store(true)
	if !c.node.client.routes.Load().anyUp() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.evict(c.node.unavailable(errSilent))
}
