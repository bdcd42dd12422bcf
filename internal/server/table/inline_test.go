package table

import (
	"bytes"
	"testing"
)

func inlineUndoOf(bundle, settled uint64) []byte {
	return Ballot{1, settled}.Append(append(Ballot{1, bundle}.Append([]byte{UndoKind}), 2))
}

func TestAnInlineUndoIsGrowthButNoPartOfTheHead(t *testing.T) {
	table := Table{BucketRecords: 8}
	s, key := table.NewSlot(), []byte("k")
	plain, undone := Change{Key: key, Head: []byte("head")}, Change{Key: key, Head: []byte("head"), InlineUndo: inlineUndoOf(2, 1)}
	s.Put(&plain, When{})
	if !s.Grows(s.Get(key), &undone) {
		t.Error("a new undo is no growth")
	}
	s.Put(&undone, When{})
	if r := s.Get(key); string(r.Head()) != "head" || !bytes.Equal(r.InlineUndo(), undone.InlineUndo) || s.Grows(r, &undone) {
		t.Errorf("the head is %q, and the undo %v", r.Head(), r.InlineUndo())
	}
}

func TestASlotListsOnlyTheInlineUndosThatMayNotBeSettled(t *testing.T) {
	table := Table{BucketRecords: 8}
	s := table.NewSlot()
	const bundles = 200
	for bundle := range uint64(bundles) {
		s.Put(&Change{Key: []byte{byte(bundle)}, Head: []byte("head"), InlineUndo: inlineUndoOf(bundle+3, bundle)}, When{})
	}
	var later []byte
	for key := range s.LaterInline {
		later = append(later, key...)
	}
	if len(later) != 3 || len(s.undos.inline.later) != 3 || s.SettledInline().Seq != bundles-1 {
		t.Errorf("the keys %v are listed, in %d entries, after %v", later, len(s.undos.inline.later), s.SettledInline())
	}
}
