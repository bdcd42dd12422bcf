package paxos

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file is the shortest way through a takeover. Most slots had no accept on its way when their owner failed,
// so all copies are alike. The prepare carries the candidate's digest, and a member whose own is the same says so
// with its promise. If a trusted majority does, there is nothing to merge.
//
// Nor need those promises be confirmed. A member that has forgotten one is trusted again only once a header that names
// its new incarnation is on a majority. One of that majority is an elector, and stored the header before it promised. It
// matches, so the candidate has counted by that header, in which the forgetful incarnation has no vote.

// answerPrepare tells a candidate, after the sync, whether it has the promise. The digest is the candidate's, or zero.
func (s *Slot) answerPrepare(candidate *quorum.Peer, epoch uint32, agrees bool, digest table.Digest) {
	if !agrees || digest == (table.Digest{}) || digest != s.registers.Digest() || s.grant().Epoch == 0 {
		s.sendAfterSync(candidate, epoch, &msg.Promise{Standing: s.standing(agrees)})
		return
	}
	match := &s.node.Output.match
	*match = msg.Match{Grant: s.grant(), HeaderBallot: s.headerBallot()}
	s.sendAfterSync(candidate, epoch, match)
}

func (c *candidate) onMatch(el *elector, m *msg.Match) {
	el.answered, el.agrees, el.matches, el.onceTrusted, el.grant = true, true, true, true, m.Grant
	if c.headerBallot.Less(m.HeaderBallot) {
		c.header, c.headerData, c.headerBallot = c.slot.header, nil, m.HeaderBallot
	}
	c.tally()
}

// needsSurvey is for a campaign that has its quorum of promises.
func (c *candidate) needsSurvey() bool {
	differs := func(el elector) bool { return el.agrees && !el.matches }
	return c.basis != byTrust || c.headerData != nil || slices.ContainsFunc(c.electors, differs)
}

// adopt sends the first sweep to the trusted members that have matched, this node among them. Each has just shown its trust
// on its link, so one answer to the batch will do for all of its slots, and none needs a catch-up unless it refuses.
func (l *Leader) adopt(c *candidate) {
	s, n := l.slot, l.slot.node
	n.Output.adopt.Digest = c.digest
	message := n.Output.encode(s.id, l.epoch, &n.Output.adopt)
	for i := range l.followers {
		f := &l.followers[i]
		if el := c.elector(f.peer); el == nil || !el.matches || !f.trusted {
			continue
		}
		if f.state, f.matched = Current, true; f.peer == n.self {
			s.assert(s.acceptSweep(l.epoch, &msg.Sweep{Seq: adoptionSeq, Digest: c.digest}), "an owner accepts its own sweep")
		} else {
			n.Output.Send = append(n.Output.Send, Mail{f.peer, message})
		}
	}
	l.regroup()
	l.awaitStored()
}

// onAdopt reports whether the sweep is stored.
func (s *Slot) onAdopt(from *quorum.Peer, epoch uint32, m *msg.Adopt) bool {
	if !s.admit(from, epoch) || s.through.Epoch == epoch {
		return false
	}
	if s.acceptSweep(epoch, &msg.Sweep{Seq: adoptionSeq, Digest: m.Digest}) {
		return true
	}
	s.oweAck(from)
	return false
}
