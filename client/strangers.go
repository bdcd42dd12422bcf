package client

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

// A stranger is an address that has never answered this client. Behind a balancer, all that the cluster lists may stay so.
// Each would cost a call its silence, and be dialled again and again. See journal/choosing-a-node.md.

// strangers keeps calls from them once the first has been silent, until a listed address answers.
type strangers struct {
	shunned atomic.Bool
	// None is shunned before neededUntil, which counts from the client's birth.
	neededUntil atomic.Int64
	// One is dialled at nextTry, and turn says which.
	nextTry atomic.Int64
	turn    atomic.Uint32
}

func (n *node) isShunned() bool { return !n.reached.Load() && n.client.strangers.shunned.Load() }

// noteSilentStranger shuns them all, if the client has got in by other addresses alone.
func (c *Client) noteSilentStranger() {
	s, r := &c.strangers, c.routes.Load()
	if s.shunned.Load() || int64(time.Since(c.born)) < s.neededUntil.Load() {
		return
	}
	known := r.known()
	if len(known) > 0 && !slices.ContainsFunc(known, func(n *node) bool { return r.belongsToOneNode(n.addr) }) {
		s.nextTry.Store(int64(time.Since(c.born) + routing.ConnectTimeout))
		s.shunned.Store(true)
	}
}

// noteGreeting is for a node that has answered one.
func (c *Client) noteGreeting(n *node) {
	if c.strangers.shunned.Load() && c.routes.Load().belongsToOneNode(n.addr) {
		c.strangers.shunned.Store(false)
	}
}

// noteOutage is for a node that cannot serve a call, so that a stranger may be the only one that can.
func (c *Client) noteOutage() {
	c.strangers.neededUntil.Store(int64(time.Since(c.born) + routing.ConnectTimeout))
	c.strangers.shunned.Store(false)
}

// noteFailedDial gives the strangers a turn for each that a known address has missed.
func (c *Client) noteFailedDial(n *node) {
	if n.reached.Load() {
		c.strangers.nextTry.Store(0)
	}
}

// tryStranger probes the next, if that is due.
func (c *Client) tryStranger() {
	s, now := &c.strangers, time.Since(c.born)
	if due := s.nextTry.Load(); int64(now) < due || !s.nextTry.CompareAndSwap(due, int64(now+routing.ConnectTimeout)) {
		return
	}
	if shunned := slices.DeleteFunc(slices.Clone(c.routes.Load().nodes), func(n *node) bool { return !n.isShunned() }); len(shunned) > 0 {
		shunned[s.turn.Add(1)%uint32(len(shunned))].connect().probe()
	}
}

// known returns the nodes that are no strangers.
func (r *routes) known() []*node {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return !n.reached.Load() })
}
