package table

import (
	"maps"
	"slices"
)

// UndoKind is the first byte of the parts that package bundle adds to a state. A new owner must find all
// of them before it serves, however large the slot is, so each slot lists its own.
const UndoKind = 32

// IsUndo reports whether the part is one of those.
func (p Part) IsUndo() bool { return len(p.Data) > 0 && p.Data[0] == UndoKind }

// undos is by the parts' IDs, and nil if there are none.
type undos map[Ballot]undoPlace

type undoPlace struct {
	position uint32
	// holders counts the sets that have the part: the register's and its draft's.
	holders int32
}

// hold counts a set as having a part, or with -1 as having it no more, if it is listed.
func (u *undos) hold(id Ballot, sign int32) {
	place, listed := (*u)[id]
	switch place.holders += sign; {
	case !listed:
	case place.holders > 0:
		(*u)[id] = place
	case len(*u) == 1:
		*u = nil // A map never shrinks.
	default:
		delete(*u, id)
	}
}

// holdAll is hold for each part of a set.
func (u *undos) holdAll(parts *Parts, sign int32) {
	for _, l := range parts.leaves(new([1]leaf)) {
		for i := 0; i < len(l) && *u != nil; i++ {
			u.hold(l[i].id, sign)
		}
	}
}

// dropping and adding precede those changes of a set.
func (u *undos) dropping(parts *Parts, id Ballot) {
	if _, listed := (*u)[id]; listed {
		if _, held := parts.find(id); held {
			u.hold(id, -1)
		}
	}
}

func (u *undos) adding(parts *Parts, id Ballot, key []byte) {
	if _, held := parts.find(id); held {
		return
	}
	if *u == nil {
		*u = undos{}
	}
	(*u)[id] = undoPlace{uint32(PositionOf(key)), (*u)[id].holders + 1}
}

// Undos yields the undos of the slot's states with their keys, oldest first. Both are the table's own bytes.
func (s *Slot) Undos(yield func(key []byte, undo Part) bool) {
	if s.undos == nil {
		return
	}
	more := true
	for _, id := range slices.SortedFunc(maps.Keys(s.undos), Ballot.Compare) {
		at := Position(s.undos[id].position)
		s.Walk(at, at+1, func(r Record) bool {
			if data, held := s.Parts(r).Get(id); held && more {
				more = yield(r.Key(), Part{id, data})
			}
			return true
		})
	}
}
