package paxos

import (
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file has the rules of trust that hold only until an upgrade is finished. They make up for members
// of earlier releases, which know neither doubts nor supersession.

// lastGrant returns the grant for whichever incarnation, or none after the finish.
func (s *Slot) lastGrant() table.Ballot {
	if !s.node.Upgrading {
		return table.Ballot{}
	}
	return s.hard.grant
}

// hidesTrust reports whether candidates of earlier releases must not count this member, since they would go on
// with any majority and no permit. It need not once an owner has swept it. Other candidates go by its lastGrant.
func (s *Slot) hidesTrust() bool {
	return s.node.Upgrading && s.node.Automatic == BareMajority && s.through.Epoch == 0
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
