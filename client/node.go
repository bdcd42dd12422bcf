package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

// errRetired closes a connection through no fault of its node.
var errRetired = fmt.Errorf("%w: the connection is no longer in use", ErrUnavailable)

// node is the client's view of one address.
type node struct {
	client *Client
	addr   string
	life   context.Context
	retire context.CancelCauseFunc
	// down is set from a failure or a silence until the node next answers.
	down atomic.Bool
	// reached is set once it has answered a greeting. Until then it may be out of this client's reach.
	reached atomic.Bool
	// owed is the key of a call that it has left unanswered since it was last up. A greeting does not show that it serves keys again.
	owed atomic.Pointer[string]
	// shared carries every call.
	shared atomic.Pointer[conn]
	detour routing.Detour

	// idledAt, unless zero, is when a connection was last closed for being idle.
	idledAt atomic.Int64

	mu       sync.Mutex
	redial   routing.Redial
	patience routing.Patience
}

func (c *Client) newNode(addr string) *node {
	n := &node{client: c, addr: addr}
	n.life, n.retire = context.WithCancelCause(c.life)
	return n
}

func (n *node) unavailable(err error) error {
	if errors.Is(err, ErrDenied) {
		return &loginError{n.addr, err}
	}
	return &nodeError{n.addr, err}
}

// nodeError says why a node has given no answer.
type nodeError struct {
	addr  string
	cause error
}

func (e *nodeError) Error() string {
	return fmt.Sprintf("%s is %v: %v", e.addr, ErrUnavailable, e.cause)
}
func (e *nodeError) Unwrap() []error { return []error{ErrUnavailable, e.cause} }

func (n *node) answered() {
	if n.down.Load() {
		n.owed.Store(nil)
		n.setDown(false)
	}
}

func (n *node) lost() {
	n.setDown(true)
	n.detour.Lost()
}

func (n *node) setDown(down bool) {
	if n.down.Load() != down {
		n.down.Store(down)
		n.client.changes.Add(1)
	}
}

func (n *node) heardAfter(gap time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.patience.Heard(gap, time.Since(n.client.born))
}

func (n *node) waited(wait, now time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.patience.IsPrompt(wait, n.client.config.Silence) {
		n.client.budget.Recovery.NoteRoom()
	}
	n.patience.Waited(wait, now)
}

func (n *node) silenceLimit(least time.Duration) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.patience.Limit(least, time.Since(n.client.born))
}

// connect returns the shared connection. Soon after a failure that is still
// the failed one, which refuses calls with its reason.
func (n *node) connect() *conn {
	if c := n.shared.Load(); c != nil && c.life.Err() == nil {
		return c
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	c, now := n.shared.Load(), time.Since(n.client.born)
	if c != nil && (c.life.Err() == nil || !n.redial.Due(now) && !errors.Is(context.Cause(c.life), errIdle)) {
		return c
	}
	return n.dial(now, false)
}

// replace opens a new shared connection in place of one that is silent, unless it is too soon.
func (n *node) replace(silent *conn) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := time.Since(n.client.born)
	if n.shared.Load() != silent || !n.redial.Due(now) {
		return false
	}
	n.dial(now, true)
	return true
}

// reinstate goes back to a replaced connection that has answered, unless a later one has been greeted.
// On a slow network that greeting would cost the next call a second round trip.
func (n *node) reinstate(answered *conn) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	latest := n.shared.Load()
	if latest.greeted.Load() || answered.life.Err() != nil {
		return false
	}
	n.shared.Store(answered)
	latest.close(errRetired)
	return true
}

// dial opens a new shared connection. The caller holds mu.
func (n *node) dial(now time.Duration, replacement bool) *conn {
	if last := n.shared.Load(); last != nil && !last.greeted.Load() {
		n.client.noteFailedDial(n)
	}
	n.redial.Dialed(now)
	c := newConn(n, replacement)
	n.shared.Store(c)
	return c
}

// exchange makes one attempt, and leaves its reply or failure in the call.
func (n *node) exchange(ctx context.Context, call *call) { n.connect().exchange(ctx, call) }
