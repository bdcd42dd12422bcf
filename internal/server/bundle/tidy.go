package bundle

import (
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// A bundle that has lost an undo looks torn. So an undo goes only once a chosen state says that its bundle
// is settled. Later bundles say so. Where none follows, the slot's mark does.

// MarkKey is that register's. It is in the system's space, for which a full member still has room.
const MarkKey = "ssettled"

var markKey = []byte(MarkKey)

func markOf(registers *table.Slot) table.Ballot {
	r := wire.NewReader(registers.Get(markKey).Head())
	return table.ReadBallot(&r)
}

// Mark proposes the mark, if undos are waiting for nothing else and no more bundles seem to come.
func (b *Book) Mark() {
	if b.advance(); !b.lively && b.awaited.Len() == 0 && b.released.Less(b.settled) && !b.Empty() {
		b.mark = table.Change{Key: markKey, Head: b.settled.Append(b.mark.Head[:0])}
		b.Leader.Propose(&b.mark, table.HashOf(markKey))
		b.await(b.settled, b.settled)
	}
	b.lively = false
}

// Backlog returns at least the number of keys with undos.
func (b *Book) Backlog() int { return b.turns.Len() }

// Tidy looks at up to so many keys, those first that have had undos for longest. For each whose undos may all go it
// calls rewrite, which should propose the key's state anew. It returns how many it has looked at.
func (b *Book) Tidy(most int, rewrite func(key []byte)) (looks int) {
	b.advance()
	for most = min(most, b.turns.Len()); looks < most; looks++ {
		ch := *b.turns.Nth(0)
		if len(ch.links) > 0 && b.released.Less(ch.queuedAt) {
			break
		}
		if b.turns.Pop(); len(ch.links) > 0 && !b.released.Less(ch.last()) {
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

// Empty reports whether no key has undos. Once that is chosen the mark may be removed.
func (b *Book) Empty() bool { return len(b.chains) == 0 }
