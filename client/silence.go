package client

import (
	"errors"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// Replacing a connection and withdrawing its calls wait for these multiples of the silence
	// that starts hedges. That spares a node which is only waiting for another's failover.
	replaceAfter, withdrawAfter = 4, 7
	// A check that is over mostLag late follows a pause of this process, in which replies may have come.
	mostLag = 100 * time.Millisecond
	// A new connection sends about so many bytes before its first call.
	plainGreeting, secureGreeting = 400, 3000
)

var (
	errSilent = errors.New("no answer")
	errUnsent = errors.New("the call could not be sent in time")
)

// watchdog measures a connection's silence while replies are owed. The connection's mu guards it.
type watchdog struct {
	timer   *time.Timer
	running bool
	// quiet is the time since conn.heard last changed from heard, as the checks count it. So a busy process suspects no node.
	heard uint64
	quiet time.Duration
	// lag is how late those checks have been, and checked when the last one was.
	lag, checked time.Duration
	// hold is that of a call which has its connection to itself.
	hold time.Duration
	// replaced is set while the node's new calls go to another connection.
	replaced bool
}

func (c *conn) checkInterval() time.Duration {
	return c.node.client.config.Silence / routing.SilenceChecks
}

// startWatchdog needs mu held. So does each method below that does not lock it.
func (c *conn) startWatchdog() {
	w := &c.watchdog
	w.running, w.heard, w.quiet, w.lag, w.checked = true, c.heard.Load(), 0, 0, 0
	if w.timer == nil {
		w.timer = time.AfterFunc(c.checkInterval(), c.check)
	} else {
		w.timer.Reset(c.checkInterval())
	}
}

// stopWatchdogIfIdle spares a client that calls now and then a wake-up after each call.
func (c *conn) stopWatchdogIfIdle() {
	if c.unsent.Len() > 0 || c.sent.Len() > 0 {
		return
	}
	c.endSilence()
	c.watchdog.running = false
	c.watchdog.timer.Stop()
	c.retireIfReplaced()
}

// retireIfReplaced has one that was never used end as idle, which casts no doubt on the catalog.
func (c *conn) retireIfReplaced() {
	switch {
	case !c.watchdog.replaced:
	case c.used:
		c.close(errRetired)
	default:
		c.close(errIdle)
	}
}

// endSilence reports whether bytes have arrived since it was last called.
func (c *conn) endSilence() bool {
	w, heard := &c.watchdog, c.heard.Load()
	if heard == w.heard {
		return false
	}
	if w.quiet > w.hold {
		c.node.heardAfter(w.quiet - w.hold)
	}
	w.heard, w.quiet, w.lag, w.checked = heard, 0, 0, 0
	return true
}

func (c *conn) check() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stopWatchdogIfIdle()
	if !c.watchdog.running || c.failure != nil {
		return
	}
	c.watchdog.timer.Reset(c.checkInterval())
	if !c.endSilence() {
		c.watchdog.count(c.checkInterval(), time.Since(c.node.client.born))
		c.actOnSilence()
	}
}

func (w *watchdog) count(interval, now time.Duration) {
	if w.quiet += interval; w.checked != 0 {
		w.lag += min(max(now-w.checked-interval, 0), mostLag)
	}
	w.checked = now
}

// actOnSilence leaves the connection open until it is surely dead. The node's next
// reply then puts it back in use, with no storm of new connections.
func (c *conn) actOnSilence() {
	client, quiet := c.node.client, c.watchdog.quiet-c.watchdog.hold
	least := routing.SilenceChecks * c.checkInterval()
	limit := c.node.silenceLimit(least)
	dead := quiet+c.watchdog.lag >= least+routing.DeadAfter
	switch {
	case dead && (c.watchdog.replaced || c.watchdog.hold > 0 || c.mayGiveUp()): // Calls with nowhere else to go wait for this.
		c.close(c.node.unavailable(errSilent))
		return
	case quiet < limit:
		return
	case !c.watchdog.replaced:
		c.noteSilence()
	}
	routes, now := client.routes.Load(), time.Since(client.born)
	if !routes.anyUp() && quiet >= replaceAfter*limit && c.mayBeBalanced(routes) {
		c.watchdog.replaced = c.watchdog.replaced || c.node.replace(c)
	}
	// With nowhere to go, waiting is what lets calls finish on a slow network or an overloaded cluster.
	elsewhere := routes.anyUp() || c.watchdog.replaced
	if elsewhere {
		c.hedge()
	} else if dead {
		routes.reopen()
	}
	c.evictIf(c.node.unavailable(errSilent), func(call *call) bool {
		return call.isLate(now) || dead && call.deadline == 0 || elsewhere && quiet >= call.patience(least)
	})
}

// mayGiveUp pays for the connection that will take the place of this silent one. Its node may only be paused, or its
// link full, where all clients' handshakes would keep each other from ending. It needs no lock.
func (c *conn) mayGiveUp() bool {
	client, cost := c.node.client, plainGreeting
	if client.config.TLS != nil {
		cost = secureGreeting
	}
	if c.greeted.Load() {
		return client.budget.Recovery.SpendWhole(cost, time.Since(client.born))
	}
	return c.heard.Load() == 0 || client.budget.Recovery.SpendAgain(cost, time.Since(client.born))
}

// reopen probes the nodes whose connections have ended, for calls that wait on one that may not yet be given up.
// The caller may hold a connection's mu.
func (r *routes) reopen() {
	for _, n := range r.nodes {
		if last := n.shared.Load(); last != nil && last.life.Err() != nil && !n.isShunned() {
			if next := n.connect(); next != last {
				go next.probe()
			}
		}
	}
}

// giveUpGreeting closes a connection whose greeting has taken too long, as soon as it may.
func (c *conn) giveUpGreeting() {
	for !c.greeted.Load() && c.life.Err() == nil {
		if c.mayGiveUp() {
			c.close(c.node.unavailable(errSilent))
		}
		wait.For(c.life, routing.LastRedial)
	}
}

func (c *conn) noteSilence() {
	n := c.node
	if n.lost(); !n.reached.Load() {
		n.client.noteSilentStranger()
	}
	if n.owed.Load() != nil {
		return
	}
	for i := range c.sent.Len() {
		if call := *c.sent.Nth(i); call != nil && call.extent == someKeys && call.key != "" {
			n.owed.Store(new(strings.Clone(call.key)))
			return
		}
	}
}

// patience returns the silence after which an attempt is withdrawn. A call that has met
// one before may be on a slow network, and waits until the connection is dead. So does one that has a hedge.
func (c *call) patience(least time.Duration) time.Duration {
	switch usual := max(least, routing.LongestPatience); {
	case c.silences > 0 || c.overdue:
		return least + routing.DeadAfter
	case c.mayHedge:
		return usual
	default:
		return min(withdrawAfter*least, usual)
	}
}

// mayBeBalanced reports whether the address may be a load balancer's, where another
// connection can reach another node. A first handshake that is slow is left to finish.
func (c *conn) mayBeBalanced(r *routes) bool {
	return (c.greeted.Load() || c.replacement) && !r.belongsToOneNode(c.node.addr)
}

// hedge tells the callers that may hedge to do so, as far as the budget allows.
func (c *conn) hedge() {
	client := c.node.client
	for place := range c.places {
		if call := *place; call != nil && call.mayHedge && !call.overdue {
			if !client.budget.SpendHedge(time.Since(client.born)) {
				return
			}
			call.overdue = true
			call.done <- overdue
			wait.Signal(call.alarm)
		}
	}
}

// allowHedge lets a call be found overdue again.
func (c *conn) allowHedge(call *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	call.overdue = false
}

// outrun notes that a hedge was answered before its original on this connection. If the
// silence still lasts, the connection is stuck and the cluster is not, so all its calls go elsewhere.
func (c *conn) outrun() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.endSilence() || c.watchdog.quiet < routing.SilenceChecks*c.checkInterval() {
		return
	}
	c.evict(c.node.unavailable(errSilent))
	c.retireIfReplaced()
}

// probe sends a command that nobody waits for, unless an answer is due anyway.
func (c *conn) probe() {
	c.mu.Lock()
	idle := !c.watchdog.running && c.failure == nil
	c.mu.Unlock()
	switch key := c.node.owed.Load(); {
	case !idle:
	case key != nil:
		c.submit(command(plain, "EXISTS", *key))
	default:
		c.submit(newCall(plain, "").word("PING"))
	}
}
