package table

import "slices"

// UndoKind is the first byte of the parts that package bundle adds to a state. A new owner must find all
// of them before it serves, however large the slot is, so each slot lists its own.
const UndoKind = 32

// IsUndo reports whether the part is one of those.
func (p Part) IsUndo() bool { return len(p.Data) > 0 && p.Data[0] == UndoKind }

// undos has all that are in the slot's states or its draft, and some that have gone. It is nil until there has been one.
type undos struct {
	list []undoPlace
	held int
	room [fewUndos]undoPlace
}

func (u *undos) any() bool { return u != nil && u.held > 0 }

type undoPlace struct {
	seq             uint64
	epoch, position uint32
}

func (p undoPlace) id() Ballot { return Ballot{p.epoch, p.seq} }

// fewUndos is as many as most slots have at a time.
const fewUndos = 14

// WatchUndos has a function told of each undo that a state or the draft gains, and with -1 of each that it loses.
func (s *Slot) WatchUndos(watcher func(undo []byte, sign int)) { s.undoWatcher = watcher }

// addUndo precedes the adding of one to a set.
func (s *Slot) addUndo(parts *Parts, undo Part, key []byte) {
	if s.undos == nil {
		s.undos = new(undos)
		s.undos.list = s.undos.room[:0]
	}
	u := s.undos
	if _, had := parts.find(undo.ID); !had {
		u.list = append(u.list, undoPlace{undo.ID.Seq, undo.ID.Epoch, uint32(PositionOf(key))})
		s.countUndo(undo, 1)
	}
}

// countUndo notes that one more set has a part, or with -1 that one fewer has.
func (s *Slot) countUndo(part Part, sign int) {
	if !part.IsUndo() {
		return
	}
	u := s.undos
	if u.held += sign; u.held == 0 {
		u.list = u.room[:0]
	}
	if s.undoWatcher != nil {
		s.undoWatcher(part.Data, sign)
	}
}

func (s *Slot) countUndos(parts *Parts, sign int) {
	if s.undos.any() {
		parts.DescendOthers(LastID, func(part Part) bool { s.countUndo(part, sign); return s.undos.any() })
	}
}

// findUndo returns no record if none has the undo.
func (s *Slot) findUndo(p undoPlace) (holder Record, data []byte) {
	s.Walk(Position(p.position), Position(p.position)+1, func(r Record) bool {
		if found, held := s.Parts(r).Get(p.id()); held {
			holder, data = r, found
		}
		return true
	})
	return holder, data
}

// weedUndos leaves each that is held once, oldest first.
func (s *Slot) weedUndos() {
	list := slices.DeleteFunc(s.undos.list, func(p undoPlace) bool {
		holder, _ := s.findUndo(p)
		if holder == nil && s.drafting {
			_, drafted := s.DraftParts().find(p.id())
			return !drafted
		}
		return holder == nil
	})
	slices.SortFunc(list, func(p, q undoPlace) int { return p.id().Compare(q.id()) })
	s.undos.list = slices.Compact(list)
}

// Undos yields the undos of the slot's states with their keys, oldest first. Both are the table's own bytes.
func (s *Slot) Undos(yield func(key []byte, undo Part) bool) {
	if !s.undos.any() {
		return
	}
	s.weedUndos()
	for _, p := range s.undos.list {
		if holder, data := s.findUndo(p); holder != nil && !yield(holder.Key(), Part{p.id(), data}) {
			return
		}
	}
}

// dropUndos precedes a change of a set, in a slot that has undos.
func (s *Slot) dropUndos(parts *Parts, dropped []Ballot) {
	if len(s.undos.list) > 2*s.undos.held+4*fewUndos {
		s.weedUndos()
	}
	for i, id := range dropped {
		if data, _ := parts.Get(id); i == 0 || dropped[i-1] != id {
			s.countUndo(Part{id, data}, -1)
		}
	}
}
