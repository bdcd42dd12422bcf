package paxos

import (
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file is the extra step of a takeover that has no trusted majority. The candidate
// writes a header that names its untrusted electors, so that it can grant them trust.
//
// They cannot choose that header themselves. One may be the copy of a disk whose original
// still runs, and members that had missed the header would go on counting the original. So
// every elector stores the header before anyone is granted anything. The electors are a
// quorum by the header before, so each later quorum by that one meets the new one on a sound disk.

// namingSeq is the seq of that header.
const namingSeq = adoptionSeq + 1

func (c *candidate) namingBallot() table.Ballot { return table.Ballot{Epoch: c.epoch, Seq: namingSeq} }

// nameElectors sends the header alone, so that a member which is far behind, or has no room,
// holds nothing up. A repair gets no answer. So it is followed by the prepare again, which
// promises nothing, and is answered after the sync with the header that is held.
func (c *candidate) nameElectors() {
	s, ballot := c.slot, c.namingBallot()
	before, h := s.header, c.namingHeader()
	var repair msg.Repair
	repair.State.Change = table.Change{Key: headerKey, Head: h.Append(nil), Ballot: ballot, FirstBallot: ballot}
	if !s.acceptAs(repair.State.Change, ballot) {
		c.fail(Interrupted)
		return
	}
	if permit := c.permit(); permit != nil {
		permit.Ballot = ballot // Should this campaign fail, its own header must not void the permit.
	}
	for _, m := range before.Members {
		if !h.Has(m.Peer) {
			c.departed = append(c.departed, m.Peer)
		}
	}
	c.phase = naming
	s.emit(Event{Kind: CampaignAdvanced})
	for i := range c.electors {
		el := &c.electors[i]
		el.answered = !h.Has(el.peer)
		switch {
		case el.answered:
		case el.peer == s.node.self:
			s.sendAfterSync(el.peer, c.epoch, &msg.Promise{Standing: s.standing(false)})
		default:
			s.send(el.peer, c.epoch, &repair)
			s.send(el.peer, c.epoch, &msg.Prepare{})
		}
	}
}

// namingHeader returns the header held, with each untrusted elector named afresh, but for one that
// would then no longer show as superseded. After a salvage its members are the nodes that had a copy.
// A note of absence that rules the electors out goes, since they have been allowed to go on.
func (c *candidate) namingHeader() quorum.Header {
	h := c.slot.header.Clone()
	if !h.Absence().Allows(h.Places(c.counts)) {
		h = h.WithAbsence(quorum.Absence{})
	}
	if c.basis == bySalvage {
		h.Members, h.AlwaysThree, h.Chosen = nil, false, table.Ballot{}
		for _, v := range c.salvagers {
			h.Members = append(h.Members, quorum.Member{Peer: c.slot.node.peers.Peer(v.ID), Roles: quorum.InBoth})
		}
	}
	for i := range h.Members {
		m := &h.Members[i]
		if el := c.elector(m.Peer); el != nil && !m.Trusts(el.grant) && !c.superseded(m, el) {
			m.Incarnation, m.Named = m.Peer.Incarnation, c.namingOf(el)
		}
	}
	return h
}

func (c *candidate) onNamed(el *elector, m *msg.Standing) {
	switch {
	case m.HeaderBallot == c.namingBallot():
		el.answered = true
		if c.allAnswered() {
			c.win()
		}
	case !m.Agrees: // One that agrees only repeats the answer to the first prepare.
		c.fail(Interrupted)
	}
}
