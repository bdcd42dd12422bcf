package paxos

import (
	"math"
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file keeps a disk from counting once a copy of it has taken its place. The copy was named by a
// majority without it, so every majority with it has a header that names an incarnation which it never had.

// Forgotten stands in Node.Past for the incarnations that the disk has no room for, or of which an earlier release has erased the record.
const Forgotten uint64 = math.MaxUint64

// ranAs returns the earlier incarnations of this disk from its grant on, if that is for one of them and none is forgotten.
func (s *Slot) ranAs() []uint64 {
	if !s.hasEarlierGrant() {
		return nil
	}
	if s.forgotPast() {
		return nil
	}
	return append([]uint64{s.hard.grantee}, s.sinceGrant()...)
}

func (s *Slot) sinceGrant() []uint64 {
	return s.node.Past[slices.Index(s.node.Past, s.hard.grantee)+1:]
}

// forgotPast reports whether the disk may have run as incarnations since its grant that it cannot name.
func (s *Slot) forgotPast() bool {
	return s.hasEarlierGrant() && slices.Contains(s.sinceGrant(), Forgotten)
}

// superseded reports whether the header names a copy of the elector's disk in its place.
func (c *candidate) superseded(m *quorum.Member, el *elector) bool {
	return el.onceTrusted && m.Naming().Supersedes(m.Peer.Incarnation, el.grant, el.ranAs)
}
