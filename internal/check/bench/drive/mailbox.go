//go:build linux

package drive

import (
	"context"
	"time"

	"github.com/regrid/regrid/internal/courier"
	"github.com/regrid/regrid/internal/routing"
)

// mailbox is one client's socket for all nodes, and the Go client's own rules for using it.
type mailbox struct {
	fd    int
	clerk courier.Clerk
}

// host is a client as its Clerk sees it.
type host struct {
	*client
	loop *loop
}

// openMailboxes gives each client its socket and its ticket.
func (l *loop) openMailboxes() error {
	addr := l.cfg.Routes.Nodes[l.cfg.Routes.Runs[l.worker%len(l.cfg.Routes.Runs)].Nodes[0]].Addr
	tickets, err := fetchTickets(context.Background(), l.target, addr, len(l.clients))
	if err != nil {
		return err
	}
	for i, c := range l.clients {
		c.clerk.Init(host{c, l}, courier.Rules{Budget: &c.budget, Silence: routing.Silence})
		c.clerk.SetIndex(c.routes.index, l.age())
		c.clerk.Resume(tickets[i], c.routes.addresses, l.age())
		if c.fd, err = l.datagrams.sockets.open(); err != nil {
			return err
		}
	}
	return nil
}

// Notify implements courier.Host, as do the next three.
func (h host) Notify(event courier.Event) {
	switch event {
	case courier.Moved:
		h.ids.rename()
	case courier.Outdated:
		h.noteTrouble(h.loop.now)
	case courier.Restarted:
	}
}

// Examine only probes, so that a client never gives datagrams up for a node.
func (h host) Examine(p *courier.Peer, now time.Duration) (stop func()) {
	for _, probe := range h.clerk.ProbeOnce(p, h.routes.addresses[p.Place()], now) {
		_ = h.loop.datagrams.sockets.send(h.fd, probe.Packet, probe.To) // Another follows.
		if s := h.loop.currentSecond(); s != nil {
			s.Probes++
		}
	}
	return nil
}

// AskTicket does nothing, since a ticket outlasts a run. One that is refused shows in the errors.
func (host) AskTicket(string) {}

// Changed leaves stranded calls to their timers.
func (host) Changed() {}
