// Package courier carries a client's lone calls to the nodes as datagrams, and says when one must go by TCP instead.
// It has the socket, the ticket and the attempts in flight. Ids, retries and connections are its user's.
// A Clerk makes its decisions, and a Courier does what those take: sockets, timers and goroutines.
// internal/datagram/README.md has the scheme, and journal/datagram-client.md the reasons.
package courier

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

// Config is what a Courier needs of its user. All of it is required.
type Config struct {
	// Ticket returns the reply to CLIENT TICKET, from a connection that has logged in and has checked the node's cluster.
	// The address, unless empty, is that of a node which has just refused the last ticket, and so is running.
	Ticket func(ctx context.Context, addr string) ([]byte, error)
	// Notify must not block, nor call the Courier.
	Notify func(Event)
	// Born is the zero of the clock, which is that of the Budget too.
	Born time.Time
	Rules
}

// Courier is safe for concurrent use. It does nothing while it gets no calls.
type Courier struct {
	config Config
	life   context.Context
	// view is the clerk's, or nil before the first table. It is replaced under mu.
	view  atomic.Pointer[view]
	sizes sizes
	// checking has an element while an examination awaits a TCP check.
	checking chan struct{}

	// mu guards the rest, and the clerk's peers and calls.
	mu     sync.Mutex
	clerk  Clerk
	socket socket
	// changed is closed and replaced whenever a call that has no node to go to should look again.
	changed       chan struct{}
	outdatedTimer *time.Timer
}

// New returns a Courier that works until life ends. Its calls then end too.
func New(life context.Context, config Config) *Courier {
	c := &Courier{config: config, life: life, checking: make(chan struct{}, 1), changed: make(chan struct{})}
	c.clerk.Init(host{c}, config.Rules)
	context.AfterFunc(life, c.close)
	return c
}

func (c *Courier) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	host{c}.Changed()
	c.wakeAll()
}

// wakeAll advances the calls that have attempts in flight. It needs mu.
func (c *Courier) wakeAll() {
	for _, f := range c.clerk.inFlight {
		if call := f.attempt.call; call != nil {
			wait.Signal(call.wake)
		}
	}
}

func (c *Courier) now() time.Duration { return time.Since(c.config.Born) }

// host is a Courier as its Clerk sees it, under mu.
type host struct{ *Courier }

func (h host) Notify(event Event) { h.config.Notify(event) }

func (h host) Examine(p *Peer, _ time.Duration) (stop func()) { return h.examine(p) }

func (h host) AskTicket(from string) { go h.fetchTicket(from) }

func (h host) Changed() {
	close(h.changed)
	h.changed = make(chan struct{})
}

func (c *Courier) fetchTicket(from string) {
	var ticket *datagram.Ticket
	reply, err := c.config.Ticket(c.life, from)
	if err == nil {
		ticket, err = datagram.ParseTicket(reply)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.socket.conn == nil {
		err = c.openSocket(c.now())
	}
	if err != nil {
		ticket = nil
	}
	c.clerk.tookTicket(ticket, c.now())
}

// SetTable takes each table that the user fetches, also one that has not changed.
func (c *Courier) SetTable(table *routing.Table) {
	if len(table.Runs) == 0 {
		return
	}
	index := routing.NewIndex(table)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clerk.SetIndex(index, c.now())
	c.view.Store(new(c.clerk.view))
}

// The clients' handshakes for a new table are spread over outdatedPerNode for each node, and over longestOutdated at most.
const outdatedPerNode, longestOutdated = time.Second, 30 * time.Second

// refreshLater follows each reply while the table is outdated. A slow client must fetch another before all
// nodes that it knows have moved, which takes the longer the more there are. It needs mu.
func (c *Courier) refreshLater() {
	if c.outdatedTimer != nil {
		return
	}
	v := c.view.Load()
	c.outdatedTimer = time.AfterFunc(rand.N(min(time.Duration(len(v.peers))*outdatedPerNode, longestOutdated)), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.outdatedTimer = nil; c.view.Load() == v {
			c.config.Notify(Outdated)
		}
	})
}

// Start gets a ticket and probes some nodes, which the first calls would otherwise set off. It returns once calls can
// travel, there is no ticket to be had, or ctx ends. The work goes on in any case.
func (c *Courier) Start(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.view.Load() == nil {
		return
	}
	c.clerk.wantTicket(c.now())
	for !c.clerk.begun && (c.clerk.tickets.asking || c.clerk.tickets.current != nil) && ctx.Err() == nil && c.life.Err() == nil {
		changed := c.changed
		c.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
}

// Standing is what a Courier does with the calls for one address.
type Standing uint8

const (
	// Unused means that it carries none, as for want of a ticket.
	Unused Standing = iota
	// Carried means that lone calls need no connection there.
	Carried
	// Blocked means that the node answers by TCP, and that datagrams do not pass.
	Blocked
)

// Begun reports whether calls have been travelling under the present login.
func (c *Courier) Begun() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.clerk.begun
}

// StandingOf takes any address. One that is not in the table is needed no more than those that are.
func (c *Courier) StandingOf(addr string) Standing {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.clerk.tickets.current == nil {
		return Unused
	}
	switch p := c.clerk.view.peerAt(addr); {
	case p != nil && p.state == blocked:
		return Blocked
	case p != nil && c.clerk.begun && !p.shared, c.clerk.inState[open] > 0:
		return Carried
	default:
		return Unused
	}
}
