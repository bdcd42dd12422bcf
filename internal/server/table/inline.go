package table

import (
	"slices"

	"github.com/regrid/regrid/internal/wire"
)

// A state may have one small undo inline, beside its head. That is stored and replaced with the head, and so costs
// far less than a part. It may stay long after its bundle is settled, so a slot lists only those that may not be.

// MaxInlineUndo bounds one.
const MaxInlineUndo = 255

// UndoBallots returns the bundle that an undo belongs to, and the latest that it calls settled. Both are zero if it is empty.
func UndoBallots(undo []byte) (bundle, settled Ballot) {
	if len(undo) == 0 {
		return bundle, settled
	}
	r := wire.NewReader(undo[1:])
	bundle, _ = ReadBallot(&r), r.Uint32()
	return bundle, ReadBallot(&r)
}

// inlineUndos is what a slot knows of its own.
type inlineUndos struct {
	count int
	// settled is the latest bundle that any of them has called so. Later has those that are later, and some that have been replaced.
	settled Ballot
	later   []laterUndo
	room    [5]laterUndo
}

type laterUndo struct {
	position, epoch uint32
	seq             uint64
}

// noteInline precedes the replacement of a state's inline undo. One of the two may be empty.
func (s *Slot) noteInline(at Position, had bool, undo []byte) {
	s.needUndos()
	u := &s.undos.inline
	if len(undo) == 0 {
		if u.count--; u.count == 0 {
			s.hasInline, u.settled, u.later = false, Ballot{}, u.room[:0]
		}
		return
	}
	if !had {
		s.hasInline, u.count = true, u.count+1
	}
	bundle, settled := UndoBallots(undo)
	if u.settled.Less(settled) {
		u.settle(settled)
	}
	if u.settled.Less(bundle) {
		u.later = append(u.later, laterUndo{uint32(at), bundle.Epoch, bundle.Seq})
	}
}

func (u *inlineUndos) settle(through Ballot) {
	u.settled = through
	u.later = slices.DeleteFunc(u.later, func(l laterUndo) bool { return !through.Less(Ballot{l.epoch, l.seq}) })
	if len(u.later) == 0 {
		u.later = u.room[:0]
	}
}

// HasInlineUndos reports whether any state has one.
func (s *Slot) HasInlineUndos() bool { return s.hasInline }

// SettledInline returns a bundle that an inline undo has called settled. None that the slot holds names a later one so.
func (s *Slot) SettledInline() Ballot {
	if !s.hasInline {
		return Ballot{}
	}
	return s.undos.inline.settled
}

// LaterInline yields the inline undos of the bundles after that one, with their keys. Both are the table's own bytes.
func (s *Slot) LaterInline(yield func(key, undo []byte) bool) {
	if !s.hasInline {
		return
	}
	u := &s.undos.inline
	positions := make([]Position, len(u.later))
	for i, l := range u.later {
		positions[i] = Position(l.position)
	}
	slices.Sort(positions)
	more := true
	for _, at := range slices.Compact(positions) {
		s.Walk(at, at+1, func(r Record) bool {
			if bundle, _ := UndoBallots(r.InlineUndo()); more && u.settled.Less(bundle) {
				more = yield(r.Key(), r.InlineUndo())
			}
			return more
		})
	}
}
