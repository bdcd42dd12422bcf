package courier

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

// state says whether a peer gets calls. None is open unless it has once answered a probe in full.
type state uint8

const (
	// shut is a peer that has not been probed, or has since been silent for long. Its calls go through others, or wait.
	shut state = iota
	open
	// blocked is one whose calls go by TCP.
	blocked
	states
)

const (
	// With more than crowd calls open, a connection's shared packets are quicker than a datagram each.
	crowd = 2
	// A peer counts as crowded once crowdedReplies more of its prompt replies have found a crowd than have not. So a
	// pile behind one stall costs no handshake. Its calls then take TCP for crowdLasts.
	crowdedReplies, crowdLasts = 256, 250 * time.Millisecond
	// mostCalls bounds the calls with attempts in flight, so that their replies fit the socket's buffer. More take TCP.
	mostCalls = 128

	// While a peer can get no datagrams at all, one call in each askGap looks whether that has changed.
	askGap = 10 * time.Millisecond

	// gone is the place of a peer that has left the table.
	gone = -1
)

// Peer is what a Clerk knows of one node.
type Peer struct {
	// name is the address in the table, and place its index there.
	name  string
	place int
	// shared is set if other nodes have that address too. A datagram could reach any of them, so it gets none.
	shared bool

	state state
	// blameless says that it is shut only because the path is in doubt.
	blameless bool
	// carriesLarge is set from an answered probe of the largest size until a large call goes unanswered.
	carriesLarge bool
	// fastest is the shortest wait for a reply, or zero before the first.
	fastest time.Duration
	// addr is where a probe has last been answered, and run is that of the node's stamps.
	addr netip.AddrPort
	run  uint64

	// awaited counts the attempts in flight.
	awaited  int
	crowding int
	// Until tcpUntil, the calls for its slots go by TCP. That is read without the Courier's mu, which a busy client's calls so never take.
	tcpUntil atomic.Int64
	detour   routing.Detour

	exam exam
}

// Place returns its index in the table, which it must not have left.
func (p *Peer) Place() int { return p.place }

func (c *Clerk) setState(p *Peer, s state, now time.Duration) {
	if p.state == s {
		return
	}
	if p.place != gone {
		c.inState[p.state]--
		c.inState[s]++
	}
	p.state, p.blameless = s, false
	p.exam.restart(now)
	if s != shut {
		c.host.Changed()
	}
}

// shut takes calls away from an open peer, until it answers a probe of its own.
func (c *Clerk) shut(p *Peer, now time.Duration) {
	if p.blameless = false; p.state == open {
		c.setState(p, shut, now)
	}
}

// doubtPath shuts all peers, for when the fault may be this client's own.
func (c *Clerk) doubtPath(now time.Duration) {
	c.pathInDoubt = true
	for _, p := range c.view.peers {
		if p.state == open {
			c.setState(p, shut, now)
			p.blameless = true
		}
	}
}

// trustPath undoes that after a timely reply. One late call would otherwise cost a probe of each node.
func (c *Clerk) trustPath(now time.Duration) {
	if !c.pathInDoubt {
		return
	}
	c.pathInDoubt = false
	for _, p := range c.view.peers {
		if p.blameless && !p.exam.absent {
			c.dropProbes(p)
			c.setState(p, open, now)
		}
	}
}

// countCrowd is for each prompt reply.
func (p *Peer) countCrowd(now time.Duration) {
	if p.awaited <= crowd {
		p.crowding = max(p.crowding-1, 0)
	} else if p.crowding = min(p.crowding+1, crowdedReplies); p.crowding == crowdedReplies {
		p.tcpUntil.Store(int64(now + crowdLasts))
	}
}

// Detour implements routing.Member, as does Load.
func (p *Peer) Detour() *routing.Detour { return &p.detour }

func (p *Peer) Load() (awaited int, ready bool) { return p.awaited, p.state == open }
