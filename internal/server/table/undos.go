package table

import "slices"

// UndoKind is the first byte of the parts that package bundle adds to a state. A new owner must find all
// of them before it serves, however large the slot is, so each slot lists its own.
const UndoKind = 32

// IsUndo reports whether the part is one of those.
func (p Part) IsUndo() bool { return len(p.Data) > 0 && p.Data[0] == UndoKind }

// undos has a key's position for each undo among the parts of its state or of the draft. It is nil until there has been an undo.
type undos struct {
	// A long list is not searched. Those that it has lost are then in gone, until it is weeded.
	list, gone []uint32
	room       [fewUndos]uint32
	inline     inlineUndos
}

// fewUndos is as many as most slots have at a time, and searchedUndos the length of a long list.
const fewUndos, searchedUndos = 20, 64

func (u *undos) any() bool { return u != nil && len(u.list) > len(u.gone) }

func (u *undos) remove(at uint32) {
	if last := len(u.list) - 1; last < searchedUndos {
		u.list[slices.Index(u.list, at)], u.list = u.list[last], u.list[:last]
	} else if u.gone = append(u.gone, at); 2*len(u.gone) > len(u.list) {
		u.weed()
	}
	if len(u.list) == 0 {
		u.list = u.room[:0]
	}
}

// weed also sorts the list.
func (u *undos) weed() {
	slices.Sort(u.list)
	slices.Sort(u.gone)
	u.list = slices.DeleteFunc(u.list, func(at uint32) bool {
		gone := len(u.gone) > 0 && u.gone[0] == at
		if gone {
			u.gone = u.gone[1:]
		}
		return gone
	})
	u.gone = nil
}

func (s *Slot) needUndos() {
	if s.undos == nil {
		u := new(undos)
		s.undos, u.list, u.inline.later = u, u.room[:0], u.inline.room[:0]
	}
}

// WatchUndos has a function told of each undo part that a state or the draft gains, and with -1 of each that it loses.
func (s *Slot) WatchUndos(watcher func(undo []byte, sign int)) { s.undoWatcher = watcher }

// countUndo notes that one more set has a part, or with -1 that one fewer has.
func (s *Slot) countUndo(part Part, at Position, sign int) {
	if !part.IsUndo() || s.aside { // A mirror's would take long to count, and no owner asks for them.
		return
	}
	if s.needUndos(); sign > 0 {
		s.undos.list = append(s.undos.list, uint32(at))
	} else {
		s.undos.remove(uint32(at))
	}
	if s.undoWatcher != nil {
		s.undoWatcher(part.Data, sign)
	}
}

func (s *Slot) countUndos(parts *Parts, at Position, sign int) {
	if s.undos.any() {
		parts.DescendOthers(LastID, func(part Part) bool { s.countUndo(part, at, sign); return s.undos.any() })
	}
}

// HasUndos reports whether any state or the draft has one, as a part or inline.
func (s *Slot) HasUndos() bool { return s.undos.any() || s.HasInlineUndos() }

// Undos yields the undos that are parts of the slot's states with their keys, oldest first. Both are the table's own bytes.
func (s *Slot) Undos(yield func(key []byte, undo Part) bool) {
	if !s.undos.any() {
		return
	}
	type keyed struct {
		key []byte
		Part
	}
	s.undos.weed()
	all := make([]keyed, 0, len(s.undos.list))
	for list := s.undos.list; len(list) > 0; {
		at, count := list[0], 1
		for count < len(list) && list[count] == at {
			count++
		}
		list = list[count:]
		end := len(all) + count // Undos are among a key's latest parts, and it may have very many.
		s.Walk(Position(at), Position(at)+1, func(r Record) bool {
			s.Parts(r).DescendOthers(LastID, func(part Part) bool {
				if part.IsUndo() {
					all = append(all, keyed{r.Key(), part})
				}
				return len(all) < end
			})
			return true
		})
	}
	slices.SortFunc(all, func(a, b keyed) int { return a.ID.Compare(b.ID) })
	for _, undo := range all {
		if !yield(undo.key, undo.Part) {
			return
		}
	}
}
