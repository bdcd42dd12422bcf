package bundle

import (
	"bytes"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
)

// TakeOver must precede all else that a new owner proposes or shows. It takes back the first bundle that is not
// settled and lacks a piece, and all later ones. It returns nil if the slot has no undos.
func TakeOver(s Slot) *Book {
	var b *Book
	var settled table.Ballot
	var missing map[table.Ballot]int
	for key, part := range s.Registers.Undos {
		if b == nil {
			b, settled, missing = New(s), markOf(s.Registers), map[table.Ballot]int{}
		}
		u, ch := readUndo(part.Data), b.chainOf(key)
		ch.links, settled = append(ch.links, link{part.ID, u.bundle}), settled.Max(u.settled)
		if _, met := missing[u.bundle]; !met {
			missing[u.bundle] = u.pieces // A key's piece precedes its other undos of that bundle.
		}
		if u.pieces > 0 {
			missing[u.bundle]--
		}
	}
	if b == nil {
		return nil
	}
	var torn, latest table.Ballot
	for id, count := range missing {
		if count != 0 && settled.Less(id) && (torn == table.Ballot{} || id.Less(torn)) {
			torn = id
		}
		latest = latest.Max(id)
	}
	for i := 0; i < b.turns.Len() && torn != (table.Ballot{}); i++ {
		b.takeBack(*b.turns.Nth(i), torn)
	}
	// Until the sweep and the take-backs are chosen, the next takeover may find other pieces than this one has.
	b.await(latest, table.Ballot{})
	return b
}

// takeBack proposes the state that a key had before the given bundle and all later ones.
func (b *Book) takeBack(ch *chain, from table.Ballot) {
	c := table.Change{Key: []byte(ch.key)}
	parts := b.Registers.Parts(b.Registers.Get(c.Key))
	for len(ch.links) > 0 && !ch.last().Less(from) {
		last := len(ch.links) - 1
		data, _ := parts.Get(ch.links[last].part)
		u := readUndo(bytes.Clone(data))
		u.takeBack(ch.links[last].part, &c)
		ch.links = ch.links[:last]
	}
	if len(c.Drop) == 0 {
		return
	}
	if len(ch.links) == 0 {
		delete(b.chains, ch.key)
	}
	slices.SortFunc(c.Drop, table.Ballot.Compare)
	slices.SortFunc(c.Add, func(p, q table.Part) int { return p.ID.Compare(q.ID) })
	parts.SetCache(nil)
	parts.SetAssembled(nil)
	b.Leader.Propose(&c, table.HashOf(c.Key))
}
