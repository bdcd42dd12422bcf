package paxos

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file copies the dates of timed states into records and back. No rule of consensus looks at them.

// date is a table.When as it is stored. An exact one names the boot in which it was
// written, since the caller's clock loses time between boots.
type date struct {
	millis  int64
	exactIn uint32
}

func (n *Node) appendDate(dst []byte, when table.When) []byte {
	dst = binary.AppendVarint(dst, when.Stored.Milliseconds()+1) // never earlier than it was
	if when.Exact {
		return binary.AppendUvarint(dst, uint64(n.Boot))
	}
	return append(dst, 0)
}

// appendDateOf ends the record of a change.
func (n *Node) appendDateOf(dst []byte, c *table.Change, when table.When) []byte {
	if !c.Timed {
		return dst
	}
	return n.appendDate(dst, when)
}

func readDate(r *wire.Reader) date { return date{r.Varint(), r.Uint32()} }

func (n *Node) restoreDate(d date) table.When {
	return table.WhenAt(d.millis, d.exactIn != 0 && d.exactIn == n.Boot)
}

// arrival says how a state has come from a peer.
type arrival uint8

const (
	// A state that is copied comes with its age.
	copied arrival = iota
	proposed
	// proposedNext follows all that its owner proposed before, so it was derived from the state that is held.
	proposedNext
)

// dateOf returns the date for a state from a peer. A proposal may have been long on its way, and its owner may not have known
// the age of the state before. So if it leaves a lease or an expiry as it was, its date makes that end no later than it did.
func (s *Slot) dateOf(c *table.Change, held table.Record, how arrival) table.When {
	when := s.When()
	// Round up. Otherwise each change of owner could count a step of served time that had not passed.
	when.Served++
	if how == copied {
		when = when.Before(c.Age)
	}
	if !c.Timed || !held.Timed() || s.node.Elapsed == nil {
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

// AgeInQuestion reports whether members may know the age of a state differently.
func (s *Slot) AgeInQuestion(r table.Record) bool {
	return r.Timed() && (!r.When().Exact || s.originOf(r.Head()).Epoch != 0)
}

// noteDate reports a timed state that was stored without an exact date, so that the caller can
// ask for a better one.
func (s *Slot) noteDate(c *table.Change, when table.When) {
	switch {
	case !c.Timed:
	case when.Exact:
		s.recall.Date(c.FirstBallot)
	default:
		s.noteUndated()
	}
}

func (s *Slot) noteUndated() {
	if !s.undated {
		s.undated = true
		s.emit(Event{Kind: Undated})
	}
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

// ClearUndated allows the event Undated to be emitted again.
func (s *Slot) ClearUndated() { s.undated = false }

// Backdate takes a peer's word for the age of a record that is held, and stores what that adds.
func (s *Slot) Backdate(r table.Record, age table.Age) {
	if s.mergeDate(r, s.When().Before(age)) {
		record := r.FirstBallot().Append(wire.AppendBytes(s.beginRecord(recordDate), r.Key()))
		s.node.Output.Records = s.node.appendDate(record, r.When())
	}
}

// AppendNote appends a record that is the caller's own, and belongs to no slot.
func AppendNote(dst, note []byte) []byte { return wire.AppendBytes(append(dst, recordNote, 0), note) }
