package paxos

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file frees a slot whose trusted majority cannot all store it, once a missing member's disk has been
// replaced. No header can be chosen there, so no move can take the new disk in.
//
// The takeover therefore treats it as that member with an empty disk, and names it in the member's place.
// The reasons of naming.go hold as they are. The electors are a trusted majority without the member, and
// all store the header before the stand-in gets a grant. Until then it counts for nothing, so each quorum
// by the new header is also one by the old.

// LackRoom notes that a member has had no room for its catch-up. It lasts until the slot has had another owner.
func (s *Slot) LackRoom() { s.leeway.lackedRoom = true }

// needsStandIn reports whether a move would only stop the slot until the next takeover, which could free it.
func (l *Leader) needsStandIn() bool {
	s := l.slot
	replaced := func(m quorum.Member) bool {
		p := m.Peer.Successor
		return p != nil && !m.Peer.Alive && p.Heard() && !p.Full() && !s.header.Has(p)
	}
	stores := func(m *quorum.Member) bool { return m.Peer.Alive && (!m.Peer.Full() || !l.Lacks(m.Peer)) }
	return s.leeway.lackedRoom && !s.node.Upgrading && slices.ContainsFunc(s.header.Members, replaced) && !s.header.Majority(stores)
}

// successor returns the node that may stand in for a member, or nil.
func (c *candidate) successor(m *quorum.Member) *quorum.Peer {
	p := m.Peer.Successor
	if p == nil || !c.slot.leeway.lackedRoom || c.slot.node.Upgrading || m.Roles == 0 || c.header.Votes(p) || c.elector(m.Peer) != nil {
		return nil
	}
	return p
}

// standIn returns the successor as an elector, unless it has a grant: its copy could then count though it is out of date.
func (c *candidate) standIn(m *quorum.Member) *elector {
	if p := c.successor(m); p != nil && !p.Full() && !p.Stalled {
		if el := c.elector(p); el != nil && !el.onceTrusted {
			return el
		}
	}
	return nil
}

// withStandIns returns the header that the quorum was counted by, with each stand-in in its member's place.
func (c *candidate) withStandIns() quorum.Header {
	h := c.slot.header.Clone()
	if !c.survives(quorum.MaxMembers, false) {
		return h
	}
	for i := range c.header.Members {
		m := &c.header.Members[i]
		if el := c.standIn(m); el != nil && !h.Votes(el.peer) {
			h.Members = slices.DeleteFunc(h.Members, func(learner quorum.Member) bool { return learner.Peer == el.peer })
			h.Members[h.Index(m.Peer)] = quorum.Member{Peer: el.peer, Roles: m.Roles}
		}
	}
	return h
}
