package paxos

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file keeps a disk from counting once a copy of it has taken its place. The copy was named by a
// majority without it, so every majority with it has a header that names an incarnation which it never had.
//
// A candidate sees that in the answers. But earlier releases do not look, and cannot be sent a disk's
// past. So while the cluster is Upgrading, each member looks for itself, in its own campaigns.

// ranAs returns the earlier incarnations of this disk from its grant on, if that is for one of them.
func (s *Slot) ranAs() []uint64 {
	if !s.hasEarlierGrant() {
		return nil
	}
	past := s.node.Past
	return append([]uint64{s.hard.grantee}, past[slices.Index(past, s.hard.grantee)+1:]...)
}

// superseded reports whether the header names a copy of the elector's disk in its place.
func (c *candidate) superseded(m *quorum.Member, el *elector) bool {
	return el.onceTrusted && m.Naming().Supersedes(m.Peer.Incarnation, el.grant, el.ranAs)
}

// checkOwnPlace erases this node's grant if the answers so far show that it is superseded.
func (c *candidate) checkOwnPlace() (lost bool) {
	s, self := c.slot, c.slot.node.self
	if !s.node.Upgrading || !s.OnceTrusted() {
		return false
	}
	if i := c.header.Index(self); i >= 0 && c.header.Members[i].Naming().Supersedes(self.Incarnation, s.grant(), s.ranAs()) {
		s.disownGrant()
		return true
	}
	s.leeway.placeChecked = s.leeway.placeChecked || c.header.Majority(func(m *quorum.Member) bool {
		el := c.elector(m.Peer)
		return el != nil && el.onceTrusted
	})
	return false
}

// forgetPlace follows the loss of any peer, which may be talking to a copy.
func (s *Slot) forgetPlace() {
	if s.node.Upgrading {
		s.leeway.placeChecked = false
	}
}

// mustCheckPlace reports whether a prepare must be refused until checkOwnPlace has heard a majority. One that
// rests on an assumption skips epochs. Any other that does so succeeds at its next try, if this one's epoch is promised.
func (s *Slot) mustCheckPlace(epoch uint32, m *msg.Prepare) bool {
	mayAssume := epoch > s.hard.promise+1 && m.Resigned == 0 && !m.Salvage
	return s.node.Upgrading && mayAssume && s.OnceTrusted() && !s.leeway.placeChecked
}
