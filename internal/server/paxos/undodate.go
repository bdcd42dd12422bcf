package paxos

import (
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
