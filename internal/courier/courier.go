// Package courier carries a client's lone calls to the nodes as datagrams, and says when one must go by TCP instead.
// It has the socket, the ticket and the attempts in flight. Ids, retries and connections are its user's.
// docs/datagrams.md has the scheme, and journal/datagram-client.md the reasons.
package courier

import (
	"cmp"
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
	// Budget pays for the attempts that go beside an unanswered one. Its clock counts from Born.
	Budget *routing.Budget
	Born   time.Time
	// Silence is how long a node may be silent before it is passed over.
	Silence time.Duration
	// NoDetours sends calls to their owners, however busy or slow those are.
	NoDetours bool
}

// Event is something that replies have shown.
type Event uint8

const (
	// Moved means that this process may be a copy, so that its lanes need a new name.
	Moved Event = iota
	// Restarted means that a node has, and so may be of another release.
	Restarted
	// Outdated means that the table should be fetched again.
	Outdated
)

// Courier is safe for concurrent use. It does nothing while it gets no calls.
type Courier struct {
	config Config
	life   context.Context
	// view is nil before the first table. It is replaced under mu.
	view  atomic.Pointer[view]
	sizes sizes

	// mu guards the rest, and the peers.
	mu         sync.Mutex
	sender     routing.Sender
	medianWait routing.Median
	socket     socket
	tickets    tickets
	// inFlight has the attempts and probes whose replies are awaited. calls counts the calls that have any.
	inFlight map[datagram.Nonce]*attempt
	calls    int
	// inState counts the view's peers.
	inState [states]int
	// begun is set once a probe has been answered, and until the ticket is lost. Only then are calls kept from TCP.
	begun bool
	// changed is closed and replaced whenever a call that has no node to go to should look again.
	changed chan struct{}
	// heardAt is the time of the last sealed reply, and strainedUntil that for which a sign of overload is remembered.
	heardAt, strainedUntil time.Duration
	// sheddingUntil is the same for hints to shed, the one sign that a slow network does not give too.
	sheddingUntil time.Duration
	// sinceOutdated counts the replies since hints have outgrown the table.
	sinceOutdated int
	outdatedTimer *time.Timer
}

// view is a table, with a peer for each of its nodes. It never changes.
type view struct {
	index  *routing.Index
	peers  []*peer
	byAddr map[string]*peer
}

func (v *view) ownerOf(slot uint16) *peer { return v.peers[v.index.Members(slot)[0]] }

// New returns a Courier that works until life ends. Its calls then end too.
func New(life context.Context, config Config) *Courier {
	c := &Courier{config: config, life: life, inFlight: map[datagram.Nonce]*attempt{}, changed: make(chan struct{})}
	context.AfterFunc(life, c.close)
	return c
}

func (c *Courier) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.announce()
	for _, a := range c.inFlight {
		if a.call != nil {
			wait.Signal(a.call.wake)
		}
	}
}

func (c *Courier) now() time.Duration { return time.Since(c.config.Born) }

// announce needs mu.
func (c *Courier) announce() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// SetTable takes each table that the user fetches, also one that has not changed.
func (c *Courier) SetTable(table *routing.Table) {
	if len(table.Runs) == 0 {
		return
	}
	v := &view{index: routing.NewIndex(table), byAddr: map[string]*peer{}}
	c.mu.Lock()
	defer c.mu.Unlock()
	old := cmp.Or(c.view.Load(), new(view))
	for _, p := range old.peers {
		p.place = gone
	}
	clear(c.inState[:])
	uses := map[string]int{}
	for _, n := range table.Nodes {
		uses[n.Addr]++
	}
	for i, n := range table.Nodes {
		p, shared := old.byAddr[n.Addr], uses[n.Addr] > 1
		if p == nil || p.shared || shared {
			p = &peer{name: n.Addr, shared: shared}
		}
		p.place, v.byAddr[n.Addr] = i, p
		v.peers = append(v.peers, p)
		c.inState[p.state]++
	}
	for _, p := range old.peers {
		if p.place == gone {
			c.dropProbes(p)
		}
	}
	c.sender.SetIndex(v.index)
	c.view.Store(v)
	if c.sinceOutdated = 0; c.begun && old.index.Roster != v.index.Roster { // The nodes that it knew may go next.
		c.examineSome(c.now())
	}
	c.announce()
}

// Start gets a ticket and probes some nodes, which the first calls would otherwise set off. It returns once calls can
// travel, there is no ticket to be had, or ctx ends. The work goes on in any case.
func (c *Courier) Start(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.view.Load() == nil {
		return
	}
	c.wantTicket(c.now())
	for !c.begun && (c.tickets.asking || c.tickets.current != nil) && ctx.Err() == nil && c.life.Err() == nil {
		changed := c.changed
		c.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
}

// firstProbes bounds the nodes that are probed before any call needs them.
const firstProbes = 16

// examineSome needs mu.
func (c *Courier) examineSome(now time.Duration) {
	peers := c.view.Load().peers
	start := rand.N(len(peers))
	for i := range min(len(peers), firstProbes) {
		c.examine(peers[(start+i)%len(peers)], now)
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
	return c.begun
}

// StandingOf takes any address. One that is not in the table is needed no more than those that are.
func (c *Courier) StandingOf(addr string) Standing {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tickets.current == nil {
		return Unused
	}
	switch p := c.view.Load().byAddr[addr]; {
	case p != nil && p.state == blocked:
		return Blocked
	case p != nil && c.begun && !p.shared, c.inState[open] > 0:
		return Carried
	default:
		return Unused
	}
}
