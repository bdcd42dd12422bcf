package bundle

import "github.com/regrid/regrid/internal/server/table"

// This file is for undos that lie inline, beside their key's head. The book keeps nothing for such a key, and
// no proposal is needed to drop one. So a change to several keys costs hardly more than to change each by itself.
//
// An inline undo is always its key's oldest. Unlike a part it is replaced as soon as its bundle is settled, since
// what takes its place says so: the next undo, or else a stub. Only a stub whose bundle is released just goes.

// inlineBundle returns that of a record's inline undo, or else the zero ballot, which is settled and released.
func inlineBundle(held table.Record) table.Ballot {
	bundle, _ := table.UndoBallots(held.InlineUndo())
	return bundle
}

// inlineBundleOf is inlineBundle for a key.
func (b *Book) inlineBundleOf(key []byte) table.Ballot {
	if !b.Registers.HasInlineUndos() {
		return table.Ballot{}
	}
	return inlineBundle(b.Registers.Get(key))
}

func (b *Book) isSettled(id table.Ballot) bool { return !b.settled.Max(b.early.recorded).Less(id) }

func (b *Book) inlineInDoubt(id table.Ballot) bool { return !b.isSettled(id) && b.mayFall(id) }

// mayInline reports whether a piece's undo would replace all that its key has. The chain may be nil.
// Members look for expiries only in the undos that are parts.
func (b *Book) mayInline(held table.Record, earlier table.Ballot, ch *chain) bool {
	replacesAll := !b.settled.Less(earlier) && (ch == nil || !b.released.Less(ch.last()))
	return b.inlines && replacesAll && !held.Timed()
}

// addInline puts the undo in the scratch space inline, and reports false if it cannot go there.
func (b *Book) addInline(c *table.Change) bool {
	if len(b.undo.retired) > 0 {
		return false
	}
	if b.inline = b.undo.append(b.inline[:0]); len(b.inline) > table.MaxInlineUndo {
		b.inline = nil
		return false
	}
	c.InlineUndo, b.lastInline = b.inline, b.open
	b.undo.reset()
	return true
}

// passInline gives a change that has no inline undo of its own what must stay of the earlier one.
func (b *Book) passInline(c *table.Change, held table.Record, earlier table.Ballot) {
	switch {
	case !b.released.Less(earlier):
		return
	case b.isSettled(earlier):
		b.inline = appendStub(b.inline[:0], earlier)
	case b.inlineInDoubt(earlier):
		b.inline = append(b.inline[:0], held.InlineUndo()...)
	default:
		was := readUndo(held.InlineUndo())
		b.inline = (&undo{bundle: was.bundle, pieces: was.pieces, settled: was.settled, spent: true}).append(b.inline[:0])
	}
	c.InlineUndo = b.inline
}

// appendStub encodes an undo that only calls a bundle settled.
func appendStub(dst []byte, settled table.Ballot) []byte {
	return (&undo{bundle: settled, settled: settled, spent: true}).append(dst)
}
