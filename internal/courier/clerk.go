package courier

import (
	"net/netip"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/routing"
)

// Rules are a Clerk's settings. All of them are required.
type Rules struct {
	// Budget pays for all that follows a silence.
	Budget *routing.Budget
	// Silence is how long a node may be silent before it is passed over.
	Silence time.Duration
	// NoDetours sends calls to their owners, however busy or slow those are.
	NoDetours bool
}

// Host does for a Clerk what takes time. None of its methods may block.
type Host interface {
	Notify(Event)
	// Examine starts to find out why a peer does not answer. It returns what stops that, or nil if it has ended.
	Examine(p *Peer, now time.Duration) (stop func())
	// AskTicket starts to get one. The address, unless empty, is that of a node which has just refused the last.
	AskTicket(from string)
	// Changed says that calls which are Stranded should look again.
	Changed()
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

// Clerk is all that one client knows and decides about datagrams. It has no sockets, clocks, locks or goroutines,
// so the load generator runs thousands in one loop. Its times are on one monotonic clock, and are positive.
type Clerk struct {
	host       Host
	rules      Rules
	view       view
	sender     routing.Sender
	medianWait routing.Median
	tickets    tickets
	// inFlight has the attempts and probes whose replies are awaited. calls counts the calls that have any.
	inFlight flights
	calls    int
	// inState counts the view's peers.
	inState [states]int
	// begun is set once a probe has been answered, and until the ticket is lost. Only then are calls kept from TCP.
	begun bool
	// pathInDoubt lasts from doubtPath until trustPath.
	pathInDoubt bool
	// heardAt is the time of the last sealed reply, and strainedUntil that for which a sign of overload is remembered.
	heardAt, strainedUntil time.Duration
	// silentSince, if it is after heardAt, is when the first attempt was sent whose wait is over.
	silentSince time.Duration
	// sheddingUntil is the same for hints to shed, the one sign that a slow network does not give too.
	sheddingUntil time.Duration
	// queued is set if the last reply was not prompt.
	queued  bool
	drought drought
	// losses counts the Exchanges that have been lost, one after the other, since any was answered. lostAt is the end of the last.
	losses int
	lostAt time.Duration
	// sinceOutdated counts the replies since hints have outgrown the table.
	sinceOutdated int
	// firstFlights holds inFlight, unless that has outgrown it.
	firstFlights [2]flight
}

// view is a table, with a peer for each of its nodes. It is replaced whole.
type view struct {
	index *routing.Index
	peers []*Peer
}

func (v *view) ownerOf(slot uint16) *Peer { return v.peers[v.index.Members(slot)[0]] }

// peerAt returns nil if no node has the address.
func (v *view) peerAt(addr string) *Peer {
	if v.index == nil {
		return nil
	}
	if place, sharers := v.index.PlaceOf(addr); sharers > 0 {
		return v.peers[place]
	}
	return nil
}

// Init comes first, and SetIndex before any call. The Clerk must not be copied afterwards.
func (c *Clerk) Init(host Host, rules Rules) {
	c.host, c.rules, c.inFlight = host, rules, c.firstFlights[:0]
}

// SetIndex takes each table that the user fetches, also one that has not changed.
func (c *Clerk) SetIndex(index *routing.Index, now time.Duration) {
	old := c.view
	for _, p := range old.peers {
		p.place = gone
	}
	c.view = view{index, make([]*Peer, len(index.Nodes))}
	clear(c.inState[:])
	for i, n := range index.Nodes {
		_, sharers := index.PlaceOf(n.Addr)
		p, shared := old.peerAt(n.Addr), sharers > 1
		if p == nil || p.shared || shared {
			p = &Peer{name: n.Addr, shared: shared}
		}
		p.place, c.view.peers[i] = i, p
		c.inState[p.state]++
	}
	for _, p := range old.peers {
		if p.place == gone {
			c.dropProbes(p)
		}
	}
	c.sender.SetIndex(index)
	if c.sinceOutdated = 0; c.begun && old.index.Roster != index.Roster { // The nodes that it knew may go next.
		c.examineSome(now)
	}
	c.host.Changed()
}

// Resume makes the Clerk that of a client which has long been running: it has a ticket, and takes
// each node of its table to answer at the address that has the same place.
func (c *Clerk) Resume(ticket *datagram.Ticket, addrs []netip.AddrPort, now time.Duration) {
	c.tickets.current, c.begun = ticket, true
	for i, p := range c.view.peers {
		p.addr, p.carriesLarge = addrs[i], true
		c.setState(p, open, now)
	}
}

// Prefetch asks for the memory that the Clerk points to. It is for a program with thousands.
func (c *Clerk) Prefetch() {
	c.sender.Prefetch()
	prefetch.Value(c.tickets.current)
	prefetch.Slice(c.view.peers)
}

// PrefetchFor follows once that has arrived, and asks for the rest of what a call to a slot will likely need.
func (c *Clerk) PrefetchFor(slot uint16) {
	c.tickets.current.Prefetch()
	prefetch.Value(c.view.ownerOf(slot))
}

// Awaited returns one of the calls that have an attempt in flight, or nil.
func (c *Clerk) Awaited() *Call {
	if len(c.inFlight) == 0 {
		return nil
	}
	return c.inFlight[len(c.inFlight)-1].attempt.call
}
