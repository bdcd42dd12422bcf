package courier

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

// This file chooses the node for an attempt.

// way is how an attempt can go.
type way uint8

const (
	byDatagram way = iota
	byTCP
	// notYet is for when no fit peer is open, and an examination has to tell why.
	notYet
	// noWay is for when most of the slot's nodes answer by neither transport.
	noWay
)

// admit is the one way to a call's next attempt. With byDatagram there is a ticket, and the peer is open and in the table.
func (c *Clerk) admit(call *Call, now time.Duration) (*Peer, way) {
	if c.tickets.due(now) {
		c.wantTicket(now)
	}
	if c.tickets.current == nil {
		return nil, byTCP
	}
	// Trying each node in turn would take long if the fault is this client's own.
	if c.silentSince > c.heardAt && now-c.silentSince >= routing.SlowSilence && c.inState[open] > 0 {
		c.doubtPath(now)
	}
	if p := call.again; p != nil && p.state == open && p.place != gone {
		return p, byDatagram
	}
	return c.choose(call.Slot, call.avoided(&c.view), now)
}

// choose prefers any peer to avoid, which may be nil. It has those examined that it would have liked to use.
func (c *Clerk) choose(slot uint16, avoid *Peer, now time.Duration) (*Peer, way) {
	v, avoided := &c.view, gone
	if avoid != nil {
		avoided = avoid.place
	}
	best := v.peers[c.sender.Pick(slot, avoided, now)]
	if c.sender.Silent(best.place, now) {
		c.shut(best, now)
	}
	if best.state == open {
		return best, byDatagram
	}
	if c.inState[open]+c.inState[blocked] == 0 && c.begun && !best.shared {
		return nil, c.searchForAny(slot, best, now)
	}
	c.examine(best, now)
	if best.state == blocked || best.shared || c.inState[open] == 0 {
		return nil, byTCP
	}
	return c.forwarder(slot, best, avoid, now)
}

// searchForAny is for when all peers are shut. One that is no member is asked too, in case only the members are out of this client's reach.
func (c *Clerk) searchForAny(slot uint16, best *Peer, now time.Duration) way {
	var room [8]int
	members := c.view.index.Members(slot)
	c.examineInTurn(append(append(append(room[:0], best.place), members...), rand.N(len(c.view.peers))), now)
	absent := 0
	for _, place := range members {
		if c.view.peers[place].exam.absent {
			absent++
		}
	}
	if 2*absent > len(members) {
		return noWay
	}
	return notYet
}

// forwarder stands an open peer in for best: if possible a member of the slot, and one that is not away. Some peer must be open.
func (c *Clerk) forwarder(slot uint16, best, avoid *Peer, now time.Duration) (*Peer, way) {
	v := &c.view
	isOther := func(p *Peer) bool { return p.state == open && p != avoid }
	serves := func(p *Peer) bool { return isOther(p) && !c.sender.Away(p.place, now) }
	for _, member := range v.index.Members(slot) {
		if serves(v.peers[member]) {
			return v.peers[member], byDatagram
		}
	}
	if v.index.Sparse() && c.awaitsMember(slot, best, now) {
		return nil, notYet
	}
	start := rand.N(len(v.peers))
	for _, fits := range [...]func(*Peer) bool{serves, isOther} {
		for _, part := range [...][]*Peer{v.peers[start:], v.peers[:start]} {
			if i := slices.IndexFunc(part, fits); i >= 0 {
				return part[i], byDatagram
			}
		}
	}
	return avoid, byDatagram
}

// awaitsMember reports whether one of a slot's members may yet answer a probe. The others get theirs only once best is late.
func (c *Clerk) awaitsMember(slot uint16, best *Peer, now time.Duration) (awaits bool) {
	if now < best.exam.since+c.gap() {
		return true
	}
	c.examineInTurn(c.view.index.Members(slot), now)
	for _, member := range c.view.index.Members(slot) {
		p := c.view.peers[member]
		awaits = awaits || p.state == shut && now < p.exam.since+probeLife
	}
	return awaits
}

// goRound returns another member at times, if p is the slot's owner and is behind the others.
func (c *Clerk) goRound(slot uint16, p *Peer, now time.Duration) (to *Peer, toOwner bool) {
	v := &c.view
	members := v.index.Members(slot)
	if c.rules.NoDetours || members[0] != p.place {
		return p, false
	}
	to = routing.GoRound(p, nil, len(members), func(i int) *Peer {
		if c.sender.Away(members[i], now) || c.sender.Busy(members[i], now) {
			return nil
		}
		return v.peers[members[i]]
	})
	return to, to == p
}
