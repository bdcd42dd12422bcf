package courier

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// Receive takes any packet, and opens it into r. It goes by the nonce and the seal, and not by the sender's address.
// It returns the call that the packet was a reply to, which is then to be advanced, or nil.
func (c *Clerk) Receive(packet []byte, r *datagram.Reply, now time.Duration) *Call {
	nonce, ok := datagram.ReplyTo(packet)
	if !ok {
		return nil
	}
	a := c.inFlight.find(nonce)
	if a == nil || !a.ticket.OpenReply(packet, r) {
		return nil
	}
	switch {
	case r.Status == datagram.BadTicket || r.Status == datagram.LoggedOut:
		c.ticketRefused(a, r.Status, now)
		return a.call
	case a.call == nil:
		c.probed(a, r, now)
	default:
		c.heard(a, a.call.Slot, r, now)
		c.answered(a, r, now)
	}
	if now-a.sentAt <= probeLife {
		c.drought.since = 0
		c.trustPath(now)
	}
	return a.call
}

// heard takes the hints of a sealed reply.
func (c *Clerk) heard(a *attempt, slot uint16, r *datagram.Reply, now time.Duration) {
	p := a.peer
	c.heardAt = now
	c.timeReply(a, now-a.sentAt)
	if r.Hints.Shed > 0 {
		c.strainedUntil = now + strainLasts
		c.sheddingUntil = c.strainedUntil
	}
	if r.Hints.Renew {
		c.tickets.renewSoon(a.ticket, now)
	}
	if p.run != 0 && p.run != r.Stamp.Run {
		c.host.Notify(Restarted)
	}
	if p.run = r.Stamp.Run; p.place == gone {
		return
	}
	if r.Hints.Route.Hot && c.rules.NoDetours {
		r.Hints.Route = datagram.Route{}
	}
	c.sender.Heard(p.place, slot, r, a.sentAt, now)
	if c.sender.Moved() {
		c.host.Notify(Moved)
	}
	if c.sender.Outdated() {
		// A busy client so fetches another soon.
		if c.sinceOutdated++; c.sinceOutdated%routing.OutdatedReplies == 0 {
			c.host.Notify(Outdated)
		}
	}
}

// timeReply finds out whether the link has room.
func (c *Clerk) timeReply(a *attempt, took time.Duration) {
	p := a.peer
	c.queued = !c.isPrompt(p, took)
	if p.fastest == 0 || took < p.fastest {
		p.fastest = took
	}
	if !c.queued && !a.overdue {
		c.rules.Budget.Recovery.Passed(int(a.size))
	}
}

func (c *Clerk) answered(a *attempt, r *datagram.Reply, now time.Duration) {
	call, took := a.call, now-a.sentAt
	if took < c.rules.Silence {
		a.peer.countCrowd(now)
	}
	c.land(a)
	switch r.Status {
	case datagram.Answered:
		if a.toOwner {
			a.peer.detour.Observe(took, len(r.Body), &c.medianWait)
		}
		if a.repeats && call.answer == nil { // It has taken the place of one that was lost, and so has added no load.
			c.rules.Budget.Recovery.Earn(int(a.size))
		}
		c.losses, call.needs = 0, len(r.Body)+datagram.ReplyOverhead
		call.take(a, r.Body, r.Ordinary)
	case datagram.TooLong:
		call.needs = r.Needs
		call.size, call.needsTCP = max(call.size, r.Needs), call.needsTCP || r.Needs > datagram.MaxSize
		a.hurry(a.peer)
	case datagram.NeedsTCP:
		a.harmless, call.needsTCP, call.unfit = true, true, true
	default:
		a.hurry(a.peer)
	}
}

// take keeps a reply, which ends the call unless another attempt is worth awaiting. After a refusal that another node might not
// give, an earlier one is. After one that is final but says nothing of other attempts, a later one is, which would leave doubt.
func (call *Call) take(a *attempt, body []byte, ordinary bool) {
	var awaitsEarlier, awaitsLater bool
	if len(body) > 0 && resp.Kind(body[0]) == resp.Error {
		refusal := routing.RefusalOf(string(resp.Unmask(bytes.TrimSpace(body[1:]))))
		awaitsEarlier, awaitsLater = !refusal.Decides(), refusal == routing.Misdated || refusal == routing.Barred
		a.harmless = awaitsLater || refusal == routing.Down || refusal == routing.Busy
	}
	if call.decided {
		return
	}
	call.answer, call.reply, call.Ordinary = a, append(call.reply[:0], body...), ordinary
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
func (c *Clerk) ticketRefused(a *attempt, status datagram.Status, now time.Duration) {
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
func (c *Clerk) bounced(to netip.AddrPort, now time.Duration) {
	for _, f := range c.inFlight {
		if a, p := f.attempt, f.attempt.peer; a.call != nil && p.addr == to {
			if p.state == open && p.place != gone {
				c.sender.Unanswered(p.place, now, now)
			}
			p.carriesLarge = p.carriesLarge && !a.isLarge() // That may be why.
			c.shut(p, now)
			a.passOver()
		}
	}
}
