// Package bundle makes changes to several registers of one slot stand or fall together.
//
// Consensus knows nothing of it. A takeover picks each register's state by itself, and so may find only
// some pieces of a bundle. But such a bundle was never chosen, and nobody has seen it. Each piece therefore
// brings an undo, and the new owner takes a torn bundle back before it runs anything.
//
// A bundle is named by a ballot, and is chosen when its last piece is. It is settled once it is recorded as chosen, in a
// later undo or in the slot's Mark, which is a register of its own. A key is firm if its state is chosen in this tenure,
// as is any bundle that it belongs to. The rules, with the functions that keep them:
//
//	an operation that changes anything, if only a receipt:                  join
//	    if two or more of the keys that it names are changed or not firm,
//	    those are pieces of the slot's next bundle
//	a piece adds an undo, with its bundle and the number of pieces          Amend
//	any other change to a key whose bundle is not chosen adds one too,
//	    with that bundle, but is no piece
//	an undo goes only once a chosen bundle or Mark calls it settled         dropReleased, Mark
//	but a key's oldest may lie inline, and is replaced once it is settled,  passInline
//	    by an undo or a stub that calls it so; a take-back leaves a stub too
//	no register with an undo is removed, nor the Mark while one is left     tidyKey, tidyMark
//
//	a new owner, before any operation:                                      TakeOver
//	    take back each bundle that is not settled and lacks a piece,
//	    and with any bundle all that follow it in some key
//	    the others count as chosen once its sweep and those take-backs are
//
//	while members vouch, until that sweep is chosen:
//	    begin no bundle until all keys with inherited undos are vouched for Settle
//	    settle only this tenure's bundles, by an entry in the Mark          markEarly
//
// So every takeover finds a chosen bundle whole or settled, and whatever built on an incomplete one goes with it. The
// exception is a salvage of torn copies, which therefore settles all and takes none back. So does a takeover that would
// apply a spent undo. A take-back restores the head and the parts, and so the receipts too. An expiry keeps its term,
// since members keep its marks for as long as the undo.
package bundle

import (
	"slices"
	"sync"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/scratch"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/moment"
)

// Leader is a tenure as a slot's owner.
type Leader interface {
	Seq() uint64
	NextID() table.Ballot
	Progress() (chosen, confirmed uint64)
	Swept() bool
	KeptTorn() bool
	Settle(key []byte) bool
	Propose(c *table.Change, hash table.Hash)
}

// Slot is what a Book works on.
type Slot struct {
	Leader    Leader
	Registers *table.Slot
	*Scratch
	// MustGo reports whether a part would be found in a state that has no more use for it.
	MustGo func(data []byte) bool
	// Restate returns a timed record's head. One of a format before 6 counts from its proposal, so it is written
	// anew as of now, and comes with that moment. It may be nil if no state is timed.
	Restate func(held table.Record) ([]byte, moment.Moment)
}

// Book is what an owner knows of the undos in one slot. While all are released and inline it needs no book.
type Book struct {
	Slot
	// chains has each key with undos, and turns all of those and some that have none any more.
	chains map[string]*chain
	turns  fifo.Queue[*chain]
	// open is the bundle whose pieces are being proposed, of which missing are still to come.
	open            table.Ballot
	pieces, missing int
	// The book's bundles are chosen up to chosen, and all that a takeover could find up to settled.
	// Up to released, a state that is there to stay says so.
	chosen, settled, released table.Ballot
	awaited                   fifo.Queue[milestone]
	// lively says that a bundle has followed another since the last call of Mark.
	lively bool
	// costly counts the links that are not cheap. The keys with no bundle after idleAfter are idle.
	costly    int
	idleAfter table.Ballot
	early     early
	// lastInline is no earlier than the bundle of any inline undo. inlines says that the open bundle may have such undos.
	lastInline table.Ballot
	inlines    bool
}

// Scratch is what books work in. One serves all of an owner's, and so stays in the processor's cache.
type Scratch struct {
	undo                 undo
	encoded, inline, key []byte
	mark                 table.Change
}

// chain is a key's undos, oldest first.
type chain struct {
	key   string
	links []link
	room  [2]link
	// queuedAt is its last bundle as of when it joined the turns.
	queuedAt table.Ballot
}

type link struct {
	// part is zero for an inline undo, which has a link only during a takeover.
	part, bundle table.Ballot
	// cheap says that the undo is small, and keeps no other parts.
	cheap bool
	spent bool
}

const cheapBytes = 256

// milestone says what will be settled and released once a seq is chosen.
type milestone struct {
	seq               uint64
	settles, releases table.Ballot
}

// New returns the book of a slot that has had none since its takeover, or whose last one was Empty.
// Any undos that it has are inline, and released by its mark.
func New(s Slot) *Book {
	b := blank(s)
	if s.Registers.HasInlineUndos() {
		b.chosen = markOf(s.Registers).all
		b.settled, b.released = b.chosen, b.chosen
	}
	return b
}

func blank(s Slot) *Book {
	b := spareBooks.Get().(*Book)
	*b = Book{Slot: s, chains: b.chains, turns: b.turns, awaited: b.awaited}
	return b
}

// Where transactions are spread over many slots, each needs a book of its own.
var spareBooks = sync.Pool{New: func() any { return &Book{chains: map[string]*chain{}} }}

// Close ends the use of a book that is Empty.
func (b *Book) Close() {
	if b.Slot = (Slot{}); b.turns.Len()+b.awaited.Len() == 0 {
		spareBooks.Put(b)
	}
}

func (b *Book) await(settles, releases table.Ballot) {
	b.awaited.Push(milestone{b.Leader.Seq(), settles, releases})
}

// advance takes note of what has been chosen.
func (b *Book) advance() {
	seq, _ := b.Leader.Progress()
	for b.awaited.Len() > 0 && b.awaited.Nth(0).seq <= seq {
		m := b.awaited.Pop()
		b.chosen, b.released = b.chosen.Max(m.settles), b.released.Max(m.releases)
	}
	if b.early.markSeq <= seq {
		b.early.released = b.early.marked
	}
	if b.Leader.Swept() {
		b.settled, b.early.inherited = b.chosen, nil
	}
}

// Has reports whether a key has undos that cannot just go. It may then not be removed. The book may be nil.
func (b *Book) Has(key []byte) bool {
	return b != nil && (b.chains[string(key)] != nil || b.released.Less(b.inlineBundleOf(key)))
}

// InDoubt reports whether a takeover might take back some of a key's state. The book may be nil.
func (b *Book) InDoubt(key []byte) bool {
	if !b.Has(key) {
		return false
	}
	b.advance()
	return b.inDoubt(b.chains[string(key)]) || b.inlineInDoubt(b.inlineBundleOf(key))
}

// inDoubt is false for a nil chain.
func (b *Book) inDoubt(ch *chain) bool { return ch != nil && b.mayFall(ch.last()) }

func (b *Book) mayFall(id table.Ballot) bool { return b.chosen.Less(id) || len(b.early.inherited) > 0 }

func (c *chain) last() table.Ballot { return c.links[len(c.links)-1].bundle }

// Begin starts a bundle. Its pieces must all be proposed before anything else happens to the slot.
// Inline allows undos that Tidy knows nothing of, and that stay until their keys next change.
func (b *Book) Begin(pieces int, inline bool) {
	b.advance()
	b.lively, b.inlines = !b.Empty(), inline && b.Leader.Swept()
	b.open, b.pieces, b.missing = b.Leader.NextID(), pieces, pieces
}

// Amend must come just before the proposal of each change to a register, while the slot has a book. A change that
// builds on a bundle in doubt gets an undo too, though it is no piece.
func (b *Book) Amend(c *table.Change, hash table.Hash, piece bool) {
	ch := b.chains[string(c.Key)]
	if ch == nil && !piece && !b.released.Less(b.lastInline) {
		return
	}
	b.advance()
	held := b.Registers.Find(c.Key, hash).Record()
	earlier, undone := inlineBundle(held), true
	switch {
	case piece:
		b.describe(c, held, b.open, b.pieces)
	case b.inDoubt(ch):
		b.describe(c, held, ch.last(), 0)
	case b.inlineInDoubt(earlier):
		b.describe(c, held, earlier, 0)
	default:
		undone = false
	}
	if inline := piece && b.mayInline(held, earlier, ch) && b.addInline(c); !inline {
		if b.passInline(c, held, earlier); undone {
			ch = b.chainOf(c.Key)
			ch.links = append(ch.links, b.add(c))
		}
	}
	if ch != nil {
		if b.dropReleased(c, b.Registers.Parts(held), ch); !undone && len(ch.links) > 0 {
			b.spend(c, b.Registers.Parts(held), &ch.links[len(ch.links)-1])
		}
	}
	slices.SortFunc(c.Drop, table.Ballot.Compare)
	if piece {
		if b.missing--; b.missing == 0 {
			b.awaited.Push(milestone{b.Leader.Seq() + 1, b.open, b.settled})
		}
	}
}

func (b *Book) chainOf(key []byte) *chain {
	ch := b.chains[string(key)]
	if ch == nil {
		ch = &chain{key: string(key), queuedAt: b.open}
		b.chains[ch.key], ch.links = ch, ch.room[:0]
		b.turns.Push(ch)
	}
	return ch
}

// describe puts the undo of a change in the scratch space.
func (b *Book) describe(c *table.Change, held table.Record, bundle table.Ballot, pieces int) {
	u, parts := &b.undo, b.Registers.Parts(held)
	u.bundle, u.pieces, u.settled, u.before.Removed = bundle, pieces, b.settled, true
	if held.Live() {
		held.Describe(&u.before)
	}
	if held.Timed() {
		u.before.Head, u.restated = b.Restate(held)
	}
	for _, part := range c.Add {
		u.added = append(u.added, part.ID)
	}
	slices.SortFunc(u.added, table.Ballot.Compare)
	c.Drop = slices.DeleteFunc(c.Drop, func(id table.Ballot) bool {
		data, _ := parts.Get(id)
		if !b.MustGo(data) {
			u.retired = append(u.retired, id)
			return true
		}
		u.dropped = append(u.dropped, table.Part{ID: id, Data: data})
		return false
	})
}

// spend has a change that gets no undo say so in its key's last one, which must stay as the sign of a piece.
// Only a takeover of torn copies would take that back, and would mix the parts of two states.
func (b *Book) spend(c *table.Change, parts *table.Parts, last *link) {
	if last.spent {
		return
	}
	data, _ := parts.Get(last.part)
	was, u := readUndo(data), &b.undo
	u.bundle, u.pieces, u.settled, u.retired, u.spent = was.bundle, was.pieces, was.settled, append(u.retired, was.retired...), true
	if !last.cheap {
		b.costly--
	}
	c.Drop = append(c.Drop, last.part)
	*last = b.add(c)
}

// add makes a part of the undo in the scratch space.
func (b *Book) add(c *table.Change) link {
	u := &b.undo
	encoded, bundle, spent := u.append(b.encoded[:0]), u.bundle, u.spent
	part := table.Part{ID: b.Leader.NextID(), Data: append(c.PartRoom(len(encoded)), encoded...)}
	c.Add = append(c.Add, part)
	cheap := len(encoded) <= cheapBytes && len(u.retired) == 0
	if !cheap {
		b.costly++
	}
	u.reset()
	b.encoded = scratch.Reuse(encoded)
	return link{part.ID, bundle, cheap, spent}
}

// dropReleased has a change drop the undos that no takeover will need.
func (b *Book) dropReleased(c *table.Change, parts *table.Parts, ch *chain) {
	ch.links = slices.DeleteFunc(ch.links, func(l link) bool {
		if !b.isReleased(l.bundle) {
			return false
		}
		if !l.cheap {
			data, _ := parts.Get(l.part)
			c.Drop, b.costly = append(c.Drop, Retired(table.Part{Data: data})...), b.costly-1
		}
		c.Drop = append(c.Drop, l.part)
		return true
	})
	if len(ch.links) == 0 {
		delete(b.chains, ch.key)
	}
}
