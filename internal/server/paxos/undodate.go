package paxos

import (
	"bytes"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/moment"
)

// This file keeps the clocks that a replaced state goes by, for as long as an undo may bring it back.

// countUndo notes that one more state has an undo, or with -1 that one fewer has.
func (s *Slot) countUndo(undo []byte, sign int) {
	head, restated := s.node.Undone(undo)
	if head == nil {
		return
	}
	before := s.dates.Bytes()
	latest, prior := s.momentsOf(true, head)
	for _, m := range [...]moment.Moment{latest, prior, restated} {
		if sign > 0 {
			s.dates.Keep(m)
		} else {
			s.dates.Release(m)
		}
	}
	s.node.Table.Charge(s.dates.Bytes() - before)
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

// OldTimed reports whether a state counts its time from its own proposal, as in the formats before 6.
func (s *Slot) OldTimed(r table.Record) bool {
	latest, _ := s.momentsOf(r.Timed(), r.Head())
	return r.Timed() && latest.IsZero()
}
