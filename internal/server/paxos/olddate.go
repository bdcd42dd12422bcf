package paxos

import (
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file dates the timed states of formats before 6, one by one. Each holds the time that it had left when it was proposed.
// Owners convert them once the cluster is at release.V6. See journal/expiry.md for when this can go.

// dateByPredecessor improves the date of a state from a peer. A proposal may have been long on its way, and its owner may not have known
// the age of the state before. So if it leaves a lease or an expiry as it was, its date makes that end no later than it did.
func (s *Slot) dateByPredecessor(c *table.Change, held table.Record, how arrival, when table.When) table.When {
	if !held.Timed() || s.node.Elapsed == nil {
		return when
	}
	origin := s.originOf(c.Head)
	descends := origin.Epoch != 0 && (origin == held.FirstBallot() || origin == s.originOf(held.Head()))
	if descends || how == proposedNext && c.SameEnd {
		if elapsed, ok := s.node.Elapsed(held.Head(), c.Head); ok {
			before := held.When()
			if descends && (when.Stored-before.Stored-elapsed).Milliseconds() > worthTellingMillis {
				s.noteUndated()
			}
			when.Stored, when.Exact = min(when.Stored, before.Stored+elapsed), when.Exact || before.Exact
		}
	}
	return when
}

// worthTellingMillis is by how much a member must know a state to be older than its sender does, to tell the others.
const worthTellingMillis = 250

func (s *Slot) originOf(head []byte) table.Ballot {
	if s.node.Origin == nil {
		return table.Ballot{}
	}
	return s.node.Origin(head)
}

// HasOldTimed reports whether the slot may hold a state for which OldTimed holds.
func (s *Slot) HasOldTimed() bool { return s.oldTimed }

// OldTimed reports whether a state counts its time from its own proposal.
func (s *Slot) OldTimed(r table.Record) bool {
	latest, _ := s.momentsOf(r.Timed(), r.Head())
	return r.Timed() && latest.IsZero()
}

// noteOldDate is noteDate for such a state.
func (s *Slot) noteOldDate(c *table.Change, when table.When) {
	if s.oldTimed = true; when.Exact {
		s.recall.Date(c.FirstBallot)
	} else {
		s.noteUndated()
	}
}

// AgeInQuestion reports whether members may know the age of such a state differently.
func (s *Slot) AgeInQuestion(r table.Record) bool {
	return s.OldTimed(r) && (!r.When().Exact || s.originOf(r.Head()).Epoch != 0)
}

// Recall returns how far back the slot's exact dates have gone. The caller adds what other members say.
func (s *Slot) Recall() *msg.Recall { return &s.recall }

// mergeDate reports whether the record's date has changed.
func (s *Slot) mergeDate(r table.Record, when table.When) bool {
	if when.Exact {
		s.recall.Date(r.FirstBallot())
	}
	return r.Backdate(when)
}

// Backdate takes a peer's word for the age of a record that is held, and stores what that adds.
func (s *Slot) Backdate(r table.Record, age table.Age) {
	if s.mergeDate(r, s.When().Before(age)) {
		record := r.FirstBallot().Append(wire.AppendBytes(s.beginRecord(recordDate), r.Key()))
		s.node.Output.Records = s.node.appendDate(record, r.When())
	}
}
