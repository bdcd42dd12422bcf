package bundle

import (
	"bytes"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
)

// TakeOver must precede all else that a new owner proposes or shows. It takes back each bundle that is not
// settled and lacks a piece, and all that has built on one. It returns nil if the slot has no undos.
func TakeOver(s Slot) *Book {
	if !s.Registers.HasUndos() {
		return nil
	}
	b := blank(s)
	settled, missing := b.inherit()
	latest := s.Registers.SettledInline()
	var torn []table.Ballot
	for id, count := range missing {
		if count != 0 && !settled.covers(id) {
			torn = append(torn, id)
		}
		latest = latest.Max(id)
	}
	kept := b.spared(torn)
	if s.Leader.KeptTorn() || losesSpent(kept) {
		// A piece may be missing though its bundle was chosen. Other keys may then have changed since, with no undo of
		// that, and to apply an older one would lose those changes and mix up their parts. So all stay as they are.
		kept, settled = nil, settlement{all: settled.all.Max(latest)}
		b.propose(settled)
	}
	for i := 0; i < b.turns.Len(); i++ {
		ch := *b.turns.Nth(i)
		if count, loses := kept[ch]; loses {
			b.takeBack(ch, count)
		}
		if len(ch.links) > 0 {
			b.early.inherited = append(b.early.inherited, ch.key)
		}
		if ch.links = slices.DeleteFunc(ch.links, link.isInline); len(ch.links) == 0 {
			delete(b.chains, ch.key)
		}
		b.costly += len(ch.links)
	}
	if b.early.recorded = settled.all; s.Registers.HasInlineUndos() {
		b.lastInline = latest
	}
	// Until the sweep and the take-backs are chosen, the next takeover may find other pieces than this one has.
	b.await(latest, table.Ballot{})
	return b
}

// inherit links the undos that the takeover has found, but for inline ones that are plainly settled.
// It returns how many pieces each of their bundles lacks.
func (b *Book) inherit() (settled settlement, missing map[table.Ballot]int) {
	settled, missing = markOf(b.Registers), map[table.Ballot]int{}
	settled.all = settled.all.Max(b.Registers.SettledInline())
	take := func(key []byte, part table.Part) {
		u, ch := readUndo(part.Data), b.chainOf(key)
		ch.links, settled.all = append(ch.links, link{part: part.ID, bundle: u.bundle, spent: u.spent}), settled.all.Max(u.settled)
		if _, met := missing[u.bundle]; !met {
			missing[u.bundle] = u.pieces // A key's piece precedes its other undos of that bundle.
		}
		if u.pieces > 0 {
			missing[u.bundle]--
		}
	}
	for key, undo := range b.Registers.LaterInline {
		take(key, table.Part{Data: undo})
	}
	for key, part := range b.Registers.Undos {
		take(key, part)
	}
	return settled, missing
}

func (l link) isInline() bool { return l.part == table.Ballot{} }

// losesSpent reports whether a key would lose an undo that is spent. Its owner knew the bundle to be chosen, and all
// before it. So a takeover that would take it back has only torn copies, permit or none.
func losesSpent(kept map[*chain]int) bool {
	for ch, count := range kept {
		if slices.ContainsFunc(ch.links[count:], func(l link) bool { return l.spent }) {
			return true
		}
	}
	return false
}

// spared returns how many of their undos are left to the keys that lose any. A bundle takes with it all that follow it in some key.
func (b *Book) spared(falling []table.Ballot) map[*chain]int {
	if len(falling) == 0 {
		return nil
	}
	type place struct {
		*chain
		index int
	}
	places, kept := map[table.Ballot][]place{}, map[*chain]int{}
	for _, ch := range b.chains {
		for i, l := range ch.links {
			places[l.bundle] = append(places[l.bundle], place{ch, i})
		}
	}
	for i := 0; i < len(falling); i++ {
		for _, p := range places[falling[i]] {
			count, met := kept[p.chain]
			if !met {
				count = len(p.links)
			}
			for ; count > p.index; count-- {
				falling = append(falling, p.links[count-1].bundle)
			}
			kept[p.chain] = count
		}
		delete(places, falling[i])
	}
	return kept
}

// takeBack proposes the state in which a key had only its first so many undos.
func (b *Book) takeBack(ch *chain, kept int) {
	c := table.Change{Key: []byte(ch.key)}
	held := b.Registers.Get(c.Key)
	parts := b.Registers.Parts(held)
	c.InlineUndo = bytes.Clone(held.InlineUndo())
	for _, l := range slices.Backward(ch.links[kept:]) {
		var u undo
		if l.isInline() { // It may be all that calls its predecessor's bundle settled.
			u = readUndo(c.InlineUndo)
			c.InlineUndo = appendStub(nil, u.settled)
		} else {
			data, _ := parts.Get(l.part)
			u = readUndo(bytes.Clone(data))
			u.added = append(u.added, l.part)
		}
		u.takeBack(&c)
	}
	if ch.links = ch.links[:kept]; c.Removed {
		c.InlineUndo = nil
	}
	slices.SortFunc(c.Drop, table.Ballot.Compare)
	slices.SortFunc(c.Add, func(p, q table.Part) int { return p.ID.Compare(q.ID) })
	if parts != nil {
		parts.SetCache(nil)
		parts.SetAssembled(nil)
	}
	b.Leader.Propose(&c, table.HashOf(c.Key))
}
