package courier

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

// The clients' handshakes for a new table are spread over outdatedPerNode for each node, and over longestOutdated at most.
const outdatedPerNode, longestOutdated = time.Second, 30 * time.Second

// receive takes any packet. It goes by the nonce and the seal, and not by the sender's address.
func (c *Courier) receive(packet []byte, r *datagram.Reply) {
	nonce, ok := datagram.ReplyTo(packet)
	if !ok {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	a, now := c.inFlight[nonce], c.now()
	if a == nil || !a.ticket.OpenReply(packet, r) {
		return
	}
	if r.Status == datagram.BadTicket || r.Status == datagram.LoggedOut {
		c.ticketRefused(a, r.Status, now)
		return
	}
	if a.call == nil {
		c.probed(a, r, now)
		return
	}
	c.heard(a, a.call.Slot, r, now)
	c.answered(a, r, now)
}

// heard takes the hints of a sealed reply. It needs mu, as do the methods below that do not lock it.
func (c *Courier) heard(a *attempt, slot uint16, r *datagram.Reply, now time.Duration) {
	p := a.peer
	c.heardAt = now
	if r.Hints.Shed > 0 {
		c.strainedUntil = now + strainLasts
		c.sheddingUntil = c.strainedUntil
	}
	if r.Hints.Renew {
		c.tickets.renewSoon(a.ticket, now)
	}
	if p.run != 0 && p.run != r.Stamp.Run {
		c.config.Notify(Restarted)
	}
	if p.run = r.Stamp.Run; p.place == gone {
		return
	}
	if r.Hints.Route.Hot && c.config.NoDetours {
		r.Hints.Route = datagram.Route{}
	}
	c.sender.Heard(p.place, slot, r, a.sentAt, now)
	if c.sender.Moved() {
		c.config.Notify(Moved)
	}
	if c.sender.Outdated() {
		c.noteOutdated()
	}
}

// noteOutdated is for each reply while the table is so. A busy client fetches another soon. A slow one must
// do so before all nodes that it knows have moved, which takes the longer the more there are.
func (c *Courier) noteOutdated() {
	if c.sinceOutdated++; c.sinceOutdated%routing.OutdatedReplies == 0 {
		c.config.Notify(Outdated)
	}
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

func (c *Courier) answered(a *attempt, r *datagram.Reply, now time.Duration) {
	call, took := a.call, now-a.sentAt
	if took < c.config.Silence {
		a.peer.countCrowd(now)
	}
	c.land(a)
	switch r.Status {
	case datagram.Answered:
		if a.toOwner {
			a.peer.detour.Observe(took, &c.medianWait)
		}
		c.sizes.learnLength(call.Shape, len(r.Body))
		call.take(a, r.Body)
	case datagram.TooLong:
		c.sizes.learnSize(call.Shape, r.Needs)
		call.size, call.needsTCP = max(call.size, r.Needs), call.needsTCP || r.Needs > datagram.MaxSize
		a.hurry(a.peer)
	case datagram.NeedsTCP:
		c.sizes.learnUnfit(call.Shape)
		a.harmless, call.needsTCP = true, true
	default:
		a.hurry(a.peer)
	}
	if call.decided || call.needsTCP {
		wait.Signal(call.wake)
	}
}

// take keeps a reply, which ends the call unless another attempt is worth awaiting. After a refusal that another node might not
// give, an earlier one is. After one that is final but says nothing of other attempts, a later one is, which would leave doubt.
func (call *Call) take(a *attempt, body []byte) {
	var awaitsEarlier, awaitsLater bool
	if len(body) > 0 && resp.Kind(body[0]) == resp.Error {
		refusal := routing.RefusalOf(string(resp.Unmask(bytes.TrimSpace(body[1:]))))
		awaitsEarlier, awaitsLater = !refusal.Decides(), refusal == routing.Misdated || refusal == routing.Barred
		a.harmless = awaitsLater || refusal == routing.Down || refusal == routing.Busy
	}
	if call.decided {
		return
	}
	call.answer, call.reply = a, append(call.replyBytes[:0], body...)
	call.decided = !slices.ContainsFunc(call.attempts[:call.sent], func(other attempt) bool {
		if !other.awaited || other.suspect {
			return false
		}
		if other.sentAt < a.sentAt {
			return awaitsEarlier
		}
		return awaitsLater
	})
}

// ticketRefused sends the call elsewhere, and has the user log in again.
func (c *Courier) ticketRefused(a *attempt, status datagram.Status, now time.Duration) {
	if status == datagram.BadTicket && a.call == nil && now < c.tickets.gotAt+keysSpread {
		return
	}
	if status == datagram.LoggedOut {
		a.harmless = true
		c.land(a)
	}
	if a.ticket == c.tickets.current {
		c.tickets.refused, c.tickets.refuser = true, a.peer.name
		c.wantTicket(now)
		c.shut(a.peer, now)
	}
	if a.call != nil {
		a.passOver()
	}
}

// passOver follows a sign that no reply will come. Anyone could have given that, so the reply is still awaited.
func (a *attempt) passOver() {
	if !a.suspect {
		a.suspect = true
		a.hurry(nil)
	}
}

// bounced takes the kernel's word that a packet to an address cannot be delivered, as when a node has been killed.
func (c *Courier) bounced(to netip.AddrPort) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	for _, a := range c.inFlight {
		if p := a.peer; a.call != nil && p.addr == to {
			if p.state == open && p.place != gone {
				c.sender.Unanswered(p.place, now, now)
			}
			c.shut(p, now)
			a.passOver()
		}
	}
}
