package engine

import (
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file changes who a slot's members and owner are: it makes restarted
// members trusted again, and moves slots toward the placement.

// SetPlacement gives the cluster map's advice: for each slot, its members, with
// the preferred owner first and its heir second. Owners move their slots toward it.
func (n *Node) SetPlacement(placement func(slot uint16) []NodeID) {
	n.placement, n.strays.possible = placement, true
	n.steering.placedAt = n.awake
	n.steerSoon()
}

// Drain hands every owned slot over, and takes no more while another member can.
func (n *Node) Drain() {
	n.draining = true
	n.steerSoon()
}

// Found writes the first header of each slot that the placement gives this node.
// The header names no incarnation, so a slot serves only once its members
// have done the same. Slots of which anything is known are left alone.
func (n *Node) Found() {
	for id := range uint16(Slots) {
		if s := n.slots[id]; s == nil || s.highest.Epoch == 0 {
			n.found(id, 1, n.placement(id))
		}
	}
}

func (n *Node) found(id uint16, epoch uint32, wanted []NodeID) {
	if !slices.Contains(wanted, n.cfg.ID) {
		return
	}
	var h header
	for _, member := range slices.Sorted(slices.Values(wanted)) {
		h.members = append(h.members, n.newMember(member, 0, inBoth))
	}
	s, first := n.slot(id), table.Ballot{Epoch: epoch, Seq: 1}
	n.change.Reset()
	n.change.Key, n.change.Head, n.change.Stamp = headerKey, h.append(nil), first
	if n.acceptAs(s, &n.change, first) {
		s.promise, s.floor = max(s.promise, epoch), first
		s.grant, s.grantee = first, 0 // A founder is a witness, under no incarnation.
		n.storeStance(s)
		n.orphan(s, 0)
	}
}

func (n *Node) newMember(id NodeID, incarnation uint64, r roles) member {
	return member{peer: n.peer(id), incarnation: incarnation, roles: r}
}

func (n *Node) setMoving(l *lead, moving bool) {
	if moving && !l.moving {
		n.steering.moving++
	} else if l.moving && !moving {
		n.steering.moving--
	}
	l.moving = moving
}

// steer takes the next step that the members' answers allow. Each step that
// writes the header waits for the one before to be chosen.
func (n *Node) steer(s *slot) {
	l := s.lead
	switch {
	case l.leaving:
		n.finishLeaving(s)
	case l.serving && l.headerSeq <= l.chosen:
		l.steering = false
		for _, p := range l.departed {
			n.dismiss(s, p)
		}
		l.departed = nil
		if n.grantTrust(s); !n.nameIncarnations(s) {
			n.stepMove(s)
		}
	}
}

// grantTrust sweeps, with a grant, each member whose naming has been chosen.
func (n *Node) grantTrust(s *slot) {
	for i := range s.lead.followers {
		f := &s.lead.followers[i]
		if f.state == current && !f.trusted && !f.granted && s.lead.mayTrust(&s.header.members[i]) {
			n.sendSweep(s, f)
		}
	}
}

// nameIncarnations proposes a header that names the members that have restarted.
// Each waits until its catch-up has begun, which paces the writes.
func (n *Node) nameIncarnations(s *slot) bool {
	var h header
	for i, m := range s.header.members {
		if m.peer.alive && !m.present() && s.lead.followers[i].state >= syncing {
			if h.members == nil {
				h = s.header.clone()
			}
			h.members[i] = n.newMember(m.peer.id, m.peer.incarnation, m.roles)
		}
	}
	if h.members != nil {
		n.proposeHeader(s, h)
	}
	return h.members != nil
}

// stepMove goes on with a move: from trusted newcomers to the joint header, and
// from there, once a majority of both sets holds the whole slot, to the new set.
func (n *Node) stepMove(s *slot) {
	l, wanted := s.lead, n.placement(s.id)
	switch {
	case s.header.joint():
		h := s.header.clone()
		h.members = slices.DeleteFunc(h.members, func(m member) bool { return m.roles&inNew == 0 })
		for i := range h.members {
			h.members[i].roles = inBoth
		}
		n.proposeHeader(s, h)
	case !s.header.votes(n.self):
		n.setMoving(l, false)
		n.handOver(s, n.successor(s))
	case len(wanted) == 0 || s.header.is(wanted):
		n.setMoving(l, false)
	case n.readyToJoin(s, wanted):
		h := s.header.clone()
		for i := range h.members {
			if m := &h.members[i]; slices.Contains(wanted, m.peer.id) {
				m.roles |= inNew
			} else {
				m.roles &^= inNew
			}
		}
		h.members = slices.DeleteFunc(h.members, func(m member) bool { return m.roles == 0 })
		n.proposeHeader(s, h)
	default:
		l.steering = l.moving
	}
}

// is reports whether the members are exactly the wanted ones, all voting.
func (h *header) is(wanted []NodeID) bool {
	return len(h.members) == len(wanted) && !slices.ContainsFunc(h.members, func(m member) bool {
		return m.roles != inBoth || !slices.Contains(wanted, m.peer.id)
	})
}

// readyToJoin reports whether every newcomer, and most of the wanted members,
// are trusted and caught up.
func (n *Node) readyToJoin(s *slot, wanted []NodeID) bool {
	ready := 0
	for _, id := range wanted {
		p := n.peer(id)
		if f := s.follower(p); f != nil && f.trusted && f.state == current {
			ready++
		} else if !s.header.votes(p) {
			return false
		}
	}
	return 2*ready > len(wanted)
}

// startMove names the newcomers, without a vote, if all of them are heard and have room.
func (n *Node) startMove(s *slot, wanted []NodeID) {
	var newcomers []member
	for _, id := range wanted {
		p := n.peer(id)
		if !s.header.votes(p) && (!p.alive || p.memoryFull) {
			n.need(p)
			n.setMoving(s.lead, false)
			return
		}
		if s.header.index(p) < 0 {
			newcomers = append(newcomers, n.newMember(id, p.incarnation, 0))
		}
	}
	n.setMoving(s.lead, true)
	h := s.header.clone()
	h.members = slices.DeleteFunc(h.members, func(m member) bool { return m.roles == 0 && !slices.Contains(wanted, m.peer.id) })
	if len(newcomers) == 0 && len(h.members) == len(s.header.members) {
		n.stepMove(s)
		return
	}
	h.members = append(h.members, newcomers...)
	n.proposeHeader(s, h)
	for _, m := range newcomers {
		n.announce(s, m.peer)
		n.queueCatchUp(s, s.follower(m.peer))
	}
}

// dismiss tells a node to drop the slot, if a chosen header leaves it out.
func (n *Node) dismiss(s *slot, p *peer) {
	if l := s.lead; p != n.self && s.header.index(p) < 0 && l.headerSeq <= l.chosen {
		m := binary.AppendUvarint(n.begin(msgDrop, s.id, l.epoch), l.seq)
		n.send(p, wire.AppendBytes(m, s.registers.Get(headerKey).Head()))
	}
}

// finishLeaving resigns once all that was taken on is chosen and answered.
func (n *Node) finishLeaving(s *slot) {
	n.sealAll()
	l := s.lead
	if !l.settled() {
		return
	}
	var successor NodeID
	if l.successor != nil {
		successor = l.successor.id
	}
	n.stats.Handovers++
	n.stepDown(s, successor)
	if s.header.index(n.self) < 0 {
		n.drop(s, l.ballot(), s.registers.Get(headerKey).Head())
	}
}

// successor returns the best other member that could own the slot at once.
func (n *Node) successor(s *slot) (best *peer) {
	wanted := n.placement(s.id)
	var bestClaim uint64
	for i := range s.header.members {
		m, f := &s.header.members[i], &s.lead.followers[i]
		if m.peer != n.self && m.roles == inBoth && n.fit(m.peer) && f.trusted && (f.state == current || f.state == spared) {
			if score := n.claim(s, m, wanted); score >= bestClaim {
				best, bestClaim = m.peer, score
			}
		}
	}
	return best
}
