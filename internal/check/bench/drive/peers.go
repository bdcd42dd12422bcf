//go:build linux

package drive

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/routing"
)

// This file chooses the node for a datagram as package courier does, which takes goroutines and locks for each
// client. A node that has long left a call unanswered gets no more until it has answered a probe of the largest size.

// peer is what a client knows of one node of its table, beside what its Sender does.
type peer struct {
	client *client
	place  int
	detour routing.Detour
	shut   bool
	// probes counts those since it was shut, and probeAt is the earliest time for another.
	probes  int32
	probeAt time.Duration
}

// Detour implements routing.Member, as does Load.
func (p *peer) Detour() *routing.Detour { return &p.detour }

func (p *peer) Load() (awaited int, ready bool) {
	for _, f := range p.client.flights {
		if f.task != nil && f.node == p.place {
			awaited++
		}
	}
	return awaited, !p.shut
}

// setTable keeps the peers if the nodes are the same. Otherwise all begin as open.
func (c *client) setTable(r *routes) {
	if old := c.sender.Index(); old == nil || !slices.Equal(old.Nodes, r.table.Nodes) {
		c.peers = make([]peer, len(r.table.Nodes))
		for i := range c.peers {
			c.peers[i] = peer{client: c, place: i}
		}
	}
	c.sender.SetIndex(r.index)
	c.sinceOutdated = 0
}

// pick returns the node for an attempt, or noNode if all are shut. It prefers any to avoid.
func (l *loop) pick(c *client, slot uint16, avoid int) int {
	best := c.sender.Pick(slot, avoid, l.now)
	if c.sender.Silent(best, l.now) {
		c.peers[best].shut = true
	}
	if !c.peers[best].shut {
		return best
	}
	l.probe(c, best)
	members := c.routes.index.Members(slot)
	for _, node := range members {
		if !c.peers[node].shut && node != avoid && !c.sender.Away(node, l.now) {
			return node
		}
	}
	for i := range c.peers {
		if node := (best + i) % len(c.peers); !c.peers[node].shut && node != avoid {
			return node
		}
	}
	if avoid != noNode && !c.peers[avoid].shut {
		return avoid
	}
	for _, node := range members {
		l.probe(c, node)
	}
	return noNode
}

// detour returns another member at times, if the node is the slot's owner and is behind the others.
func (l *loop) detour(t *task, node int) int {
	c := t.client
	members := c.routes.index.Members(t.op.Slot)
	if members[0] != node {
		return node
	}
	to := routing.GoRound(&c.peers[node], nil, len(members), func(i int) *peer {
		if c.sender.Away(members[i], l.now) || c.sender.Busy(members[i], l.now) {
			return nil
		}
		return &c.peers[members[i]]
	})
	if to.place != node {
		t.second.Detours++
	}
	return to.place
}

// noteUnanswered follows the end of the wait for a task's last attempt.
func (l *loop) noteUnanswered(t *task) {
	c, last := t.client, &t.latest
	if last.routes != c.routes || last.overdue {
		return
	}
	last.overdue = true
	t.unanswered++
	c.sender.Unanswered(last.node, last.sent, l.now)
	if l.now-t.triedAt >= routing.SlowSilence && c.heardAt < t.triedAt { // The fault may be the client's own.
		for i := range c.peers {
			c.peers[i].shut = true
		}
	}
}

// probe sends one to a node that is shut, unless it is too soon.
func (l *loop) probe(c *client, node int) {
	p, d := &c.peers[node], l.datagrams
	if l.now < p.probeAt {
		return
	}
	p.probeAt = l.now + routing.Silence + routing.Jitter(routing.Doubled(routing.FirstRedial, int(p.probes), routing.LastRedial))
	p.probes++
	c.flights = slices.DeleteFunc(c.flights, func(f flight) bool { return f.task == nil && l.now-f.sent > routing.ProbeLife })
	f := flight{routes: c.routes, node: node, sent: l.now}
	d.packet, f.nonce = c.ticket.AppendRequest(d.packet[:0], c.sender.Stamp(node, l.now), datagram.Note{}, nil, datagram.MaxSize)
	c.flights = append(c.flights, f)
	_ = sendPacket(c.fd, d.packet, &c.routes.addresses[node]) // Another follows.
	if s := l.currentSecond(); s != nil {
		s.Probes++
	}
}

// heard takes the hints of a sealed reply.
func (l *loop) heard(c *client, f *flight, reply *datagram.Reply) {
	p := &c.peers[f.node]
	c.heardAt = l.now
	var slot uint16
	switch {
	case f.task != nil:
		slot = f.task.op.Slot
		if reply.Status == datagram.Answered && c.routes.index.Members(slot)[0] == f.node {
			p.detour.Observe(l.now-f.sent, &c.medianWait)
		}
	case l.now-f.sent <= routing.ProbeLife:
		p.shut = false
		p.probes, p.probeAt = 0, 0
	default:
		p.probeAt = 0 // It may have thawed.
	}
	c.sender.Heard(f.node, slot, reply, f.sent, l.now)
	if c.sender.Moved() {
		c.ids.rename()
	}
	if c.sender.Outdated() {
		c.sinceOutdated++
	}
}
