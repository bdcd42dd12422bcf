package paxos

import (
	"bytes"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file has the rules for what earlier formats stored; see release.Formats.

// First come the rules of trust for a disk that has run under protocol 3 or 4. Those knew no supersession: they named
// an original before it had caught up, and erased a disk's past. The rules hold until the disk's next grant.
// Until then it is in doubt in each slot whose header has a naming for it after its last grant. A takeover that finds no
// such doubt flags its own namings as checked, so that they cause none later. No node serves until all have stored that no
// build before format 7 may start on their directories, so no member that would count a superseded disk meets our writes.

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

// The rest dates the expiries of formats before 6, which have no term.

// OldTimed reports whether a state counts its time from its own proposal, as in the formats before 6.
func (s *Slot) OldTimed(r table.Record) bool {
	latest, _ := s.momentsOf(r.Timed(), r.Head())
	return r.Timed() && latest.IsZero()
}

// dateUndo precedes the storing of a proposal. If its undo has restated an expiry, that gives a mark as a new term does.
// The proposal's own record will not tell it.
func (s *Slot) dateUndo(c *table.Change, when table.When) {
	last := c.Add[len(c.Add)-1]
	if !last.IsUndo() || s.node.Undone == nil {
		return
	}
	if _, restated := s.node.Undone(last.Data); !restated.IsZero() && !s.dates.Age(restated, when.Stored).Exact {
		s.dates.Hold(restated, when)
		s.StoreDates()
		s.dates.Release(restated)
	}
}

// dateTakeBack is for a timed state without a term. If it comes from an undo, its time counts from when that restated it.
func (s *Slot) dateTakeBack(c *table.Change, when table.When) table.When {
	for _, id := range c.Drop {
		data, _ := s.registers.Parts(s.registers.Get(c.Key)).Get(id)
		if !(table.Part{Data: data}).IsUndo() {
			continue
		}
		if head, restated := s.node.Undone(data); bytes.Equal(head, c.Head) {
			return when.Before(s.dates.Age(restated, when.Stored).Age)
		}
	}
	return when
}
