package courier

import (
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/routing"
)

const (
	// mostPackets is how many are sealed under one ticket, give or take a renewal. Their random nonces then collide once in 2^37 tickets.
	mostPackets = 1 << 30
	// renewWithin spreads the clients' logins. A ticket lasts for hours after replies first ask for its renewal.
	renewWithin = time.Hour
	// New keys take a moment to reach all nodes. So for keysSpread, a probe's notice is not held against a new ticket.
	keysSpread = time.Second
	// The pauses between requests for a ticket double up to lastPause, and so do those between probes of a blocked peer.
	lastPause = time.Minute
)

// tickets has the ticket in use, and says when to get another.
type tickets struct {
	current *datagram.Ticket
	gotAt   time.Duration
	packets int
	// refused is set once a node has not taken it. renewAt, unless zero, is when to replace it anyway.
	refused bool
	renewAt time.Duration
	// refuser is the address of the last node to refuse it, until that has been asked for another.
	refuser string

	asking bool
	// asked counts the recent requests, and nextAsk is the earliest time for another.
	asked   int
	nextAsk time.Duration
}

func (t *tickets) use() *datagram.Ticket {
	t.packets++
	return t.current
}

func (t *tickets) due(now time.Duration) bool {
	return t.current == nil || t.refused || t.packets >= mostPackets || t.renewAt != 0 && now >= t.renewAt
}

func (t *tickets) renewSoon(ticket *datagram.Ticket, now time.Duration) {
	if ticket == t.current && t.renewAt == 0 {
		t.renewAt = now + 1 + rand.N(renewWithin)
	}
}

// wantTicket asks for one, unless it is too soon.
func (c *Clerk) wantTicket(now time.Duration) {
	t := &c.tickets
	if t.asking || now < t.nextAsk {
		return
	}
	if now > t.nextAsk+2*lastPause {
		t.asked = 0
	}
	t.asking = true
	c.host.AskTicket(t.refuser)
	t.refuser = ""
}

// tookTicket follows Host.AskTicket. The ticket is nil if none was to be had.
func (c *Clerk) tookTicket(ticket *datagram.Ticket, now time.Duration) {
	defer c.host.Changed()
	t := &c.tickets
	// A ticket that is granted and then refused counts too, so that one odd node cannot cause login after login.
	t.asking, t.nextAsk = false, now+routing.Jitter(routing.Doubled(routing.FirstRedial, t.asked, lastPause))
	t.asked++
	switch {
	case ticket != nil:
		*t = tickets{current: ticket, gotAt: now, asked: t.asked, nextAsk: t.nextAsk}
		for _, p := range c.view.peers {
			p.exam.nextAt = 0
		}
		c.examineSome(now)
	case t.refused && c.inState[open] == 0, t.packets >= 2*mostPackets:
		// Calls now meet over TCP whatever has stopped the login, and report that.
		t.current, c.begun = nil, false
		for _, p := range c.view.peers { // Under another ticket, each needs another probe.
			c.dropProbes(p)
			c.shut(p, now)
		}
	}
}
