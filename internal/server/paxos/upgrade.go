package paxos

import (
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file has the rules of trust for a disk that has run under protocol 3 or 4. Those knew no supersession: they named
// an original before it had caught up, and erased a disk's past. The rules hold until the disk's next grant.

// lastGrant returns the grant for whichever incarnation, if the disk cannot say as which it has run since.
func (s *Slot) lastGrant() table.Ballot {
	if !s.forgotPast() {
		return table.Ballot{}
	}
	return s.hard.grant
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
