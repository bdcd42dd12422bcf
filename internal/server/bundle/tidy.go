package bundle

import (
	"slices"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// A bundle that has lost an undo looks torn. So an undo goes only once a chosen state says that its bundle
// is settled. Later bundles say so. Where none follows, the slot's mark does.

// MarkKey is that register's. It is in the system's space, for which a full member still has room.
const MarkKey = "ssettled"

var markKey = []byte(MarkKey)

// settlement says which bundles are settled.
type settlement struct {
	// all is the latest of a run that leaves none out.
	all table.Ballot
	// early has the latest of single tenures; see early.go.
	early []table.Ballot
}

func (s settlement) covers(id table.Ballot) bool {
	return !s.all.Less(id) || slices.ContainsFunc(s.early, func(last table.Ballot) bool { return reaches(last, id) })
}

func markOf(registers *table.Slot) (s settlement) {
	r := wire.NewReader(registers.Get(markKey).Head())
	for s.all = table.ReadBallot(&r); r.Len() > 0; {
		s.early = append(s.early, table.ReadBallot(&r))
	}
	return s
}

func (b *Book) propose(s settlement) {
	b.mark = table.Change{Key: markKey, Head: s.all.Append(b.mark.Head[:0])}
	for _, last := range s.early {
		b.mark.Head = last.Append(b.mark.Head)
	}
	b.Leader.Propose(&b.mark, table.HashOf(markKey))
}

// Mark proposes the mark, if undos are waiting for nothing else and no more bundles seem to come.
func (b *Book) Mark() {
	if b.advance(); !b.Leader.Swept() {
		b.markEarly()
	} else if !b.lively && b.awaited.Len() == 0 && b.released.Less(b.settled) && !b.Empty() {
		b.propose(settlement{all: b.settled})
		b.await(b.settled, b.settled)
	}
	b.lively = false
}

// Backlog returns at least the number of keys with undos.
func (b *Book) Backlog() int { return b.turns.Len() }

// Tidy looks at up to so many keys, those first that have had undos for longest. For each whose undos may all go it
// calls rewrite, which should propose the key's state anew. It returns how many it has looked at.
func (b *Book) Tidy(most int, rewrite func(key []byte)) (looks int) {
	return b.tidy(most, table.LastID, rewrite)
}

// Cheap reports whether it costs little to let the undos stay.
func (b *Book) Cheap() bool { return b.costly == 0 }

// TidyIdle is Tidy for a book that is Cheap. It spares the keys that have been in a bundle since its last call, as they will likely be again.
func (b *Book) TidyIdle(most int, rewrite func(key []byte)) (looks int) {
	looks = b.tidy(most, b.idleAfter, rewrite)
	b.idleAfter = b.open
	return looks
}

func (b *Book) tidy(most int, latest table.Ballot, rewrite func(key []byte)) (looks int) {
	b.advance()
	for most = min(most, b.turns.Len()); looks < most; looks++ {
		ch := *b.turns.Nth(0)
		if len(ch.links) > 0 && b.released.Max(b.early.released).Less(ch.queuedAt) {
			break
		}
		if b.turns.Pop(); len(ch.links) > 0 && b.isReleased(ch.last()) && !latest.Less(ch.last()) {
			b.key = append(b.key[:0], ch.key...)
			rewrite(b.key)
		}
		if len(ch.links) > 0 {
			ch.queuedAt = ch.last()
			b.turns.Push(ch)
		}
	}
	return looks
}

// Empty reports whether no key has undos, but for inline ones that are released. The mark may be removed once
// those have gone too, and all that is chosen.
func (b *Book) Empty() bool { return len(b.chains) == 0 && !b.released.Less(b.lastInline) }
