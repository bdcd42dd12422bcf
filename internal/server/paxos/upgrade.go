package paxos

import (
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file has the rules of trust that make up for earlier releases, which know neither doubts nor supersession.
// They hold until an upgrade is finished, or for as long as a disk has a grant from before its past was erased.

// lastGrant returns the grant for whichever incarnation. After the finish it returns none, if the disk can
// say as which it has run since. One that cannot may have been away, and so had no part in the finish.
func (s *Slot) lastGrant() table.Ballot {
	if !s.node.Upgrading && !s.forgotPast() {
		return table.Ballot{}
	}
	return s.hard.grant
}

// hidesTrust reports whether candidates of earlier releases must not count this member, since they would take a
// superseded original for a restarted member. Other candidates go by its lastGrant.
//
// A member that has been away may be an original until an owner has swept it. So may one that has not noticed
// its absence. But a takeover byAssumption skips an epoch, so it hides from all but the next after its sweep.
func (s *Slot) hidesTrust() bool {
	return s.node.Upgrading && (!s.swept || s.hard.promise-s.hard.floor.Epoch > 1 && s.earlierReleasesAssume())
}

// noteLostLink takes the member to be away once it has no links to a majority, which may name a copy without it.
func (s *Slot) noteLostLink() {
	if s.node.Upgrading && !s.header.Majority(func(m *quorum.Member) bool { return m.Peer.Alive }) {
		s.swept = false
	}
}

// earlierReleasesAssume reports whether they may go on byAssumption with no permit. Release 3 allows for one
// old disk, which is too few from five members on. A later header than the one held may have that many.
func (s *Slot) earlierReleasesAssume() bool {
	n := s.node
	return n.Automatic == BareMajority || n.FromRelease3 && max(n.Replicas, len(s.header.Members)) >= 5
}

// doubtedByHeader reports whether an elector would count, but for a naming that puts it in doubt.
func (c *candidate) doubtedByHeader(el *elector) bool {
	i := c.header.Index(el.peer)
	if i < 0 {
		return false
	}
	m := &c.header.Members[i]
	return m.Roles != 0 && !c.superseded(m, el) && m.Naming().Doubts(m.Peer.Incarnation, el.lastGrant, el.ranAs)
}

// namingOf returns the ballot under which a takeover names an elector.
func (c *candidate) namingOf(el *elector) table.Ballot {
	if el.lastGrant.Epoch != 0 && !c.doubtedByHeader(el) {
		return table.Ballot{Epoch: c.epoch, Seq: quorum.CheckedSeq}
	}
	return c.namingBallot()
}

// noteOwnNaming keeps this node's naming for its Holding. The newest header may be only at nodes of an earlier
// release, whose Holdings have no Namings.
func (c *candidate) noteOwnNaming() {
	s := c.slot
	if i := c.header.Index(s.node.self); i >= 0 && s.node.Upgrading {
		s.leeway.naming = c.header.Members[i].Naming()
	}
}
