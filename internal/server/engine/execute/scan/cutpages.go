package scan

import (
	"bytes"

	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file lets a cut that is short of room forget what its reader has got. A backup reads the pages in turn, so
// a request for one says that the last has arrived. Each page then begins with states that have been set aside
// further on, so that those can go too. A request that could need something forgotten finds the cut ended.

const (
	// A cut begins to forget once it could not grow to pressedAt times its size.
	pressedAt = 4
	// pressedListedBytes takes the place of listedBytes while listsLarge is set.
	pressedListedBytes = 512 << 10
	// nameBytes is what a key takes in a list or a set, beside its bytes.
	nameBytes = 48
)

// reading is how far a cut's pages of dumps have been read.
type reading struct {
	// The latest page is from at to next, for that pattern. Early are the later keys that it has too.
	at, next table.Position
	pattern  table.Hash
	early    [][]byte
	// roams says that the pages are not read in turn, and forgets that they must be. At most one is set.
	roams, forgets bool
	// owed has the keys that were listed without their dumps. Nothing tells when those have been read,
	// so listsLarge is set if there is no room to keep the whole slot.
	owed       map[string]bool
	listsLarge bool
	// owedEarly has those of them that an earlier page gave ahead of their places. No later page may list them.
	owedEarly map[string]bool
	// The states before swept have been forgotten, and the search for early keys goes on at hand.
	swept, hand table.Position
}

// stray is for a request that is out of turn, and reports whether it may be answered.
func (r *reading) stray() bool {
	r.roams = !r.forgets
	return r.roams
}

// passed reports whether a cut that forgets has given a key's dump, or passed its place.
func (r *reading) passed(key []byte) bool {
	return r.forgets && table.PositionOf(key) < r.at && !r.owed[string(key)]
}

// needsNoMore is passed for a key with that state. Bound keys go by their leases.
func (r *reading) needsNoMore(key []byte, state table.Record) bool {
	return r.passed(key) && !isLease(state)
}

func isLease(r table.Record) bool { return r.Live() && register.MayBeLease(r.Head()) }

// mayHaveForgotten is also true of an early key, which then looks like one that was absent.
func (c *cut) mayHaveForgotten(key []byte) bool {
	return c.passed(key) || c.forgets && c.view.Hides(key) && !c.past.Aside.Get(key).Live()
}

// walkCut is walk under a cut. It reports false if that cannot give the page.
func (l *listing) walkCut(from table.Position, pattern table.Hash) (next table.Position, ok bool) {
	c := l.cut
	fresh, again := from == c.next, from == c.at
	switch {
	case l.detail != Dumps:
		return l.walk(from, table.End), !c.forgets
	case c.roams || !fresh && !again || c.next != 0 && pattern != c.pattern:
		return l.walk(from, table.End), c.stray()
	case fresh:
		c.at, c.next, c.pattern = from, table.End, pattern
		if c.forgets = c.forgets || !l.cutsMayTake((pressedAt-1)*c.bytes); c.forgets {
			l.forgetRead(c)
			l.chooseEarly(c)
		}
		c.listsLarge = c.forgets || !l.cutsMayTake(l.view.Slot.Registers().Bytes())
	}
	l.repeats = !fresh
	for _, key := range c.early {
		l.add(c.past.Aside.Get(key))
	}
	if next = l.walk(from, c.next); fresh {
		c.next = next
	}
	// Either of two tries may be the one that arrives, so they must have the same keys.
	return next, next == c.next || c.stray()
}

// chooseEarly also has the page end before the first of them.
func (s *Scanner) chooseEarly(c *cut) {
	if c.hand <= c.at || c.hand >= table.End {
		c.hand = c.at + 1
	}
	seen, size := 0, 0
	c.hand = c.past.Aside.Walk(c.hand, table.End, func(r table.Record) bool {
		if parts := c.past.Aside.Parts(r).Bytes(); r.Live() && !isLease(r) && parts <= pressedListedBytes && !c.owedEarly[string(r.Key())] {
			c.early, c.next = append(c.early, bytes.Clone(r.Key())), min(c.next, table.PositionOf(r.Key()))
			size += len(r.Key()) + len(r.Head()) + parts
			s.cuts.charge(c, int64(len(r.Key())+nameBytes))
		}
		seen++
		return seen < s.Limits.PageRecords && size < s.Limits.PageBytes
	})
}

func (s *Scanner) forgetRead(c *cut) {
	done, seen := c.early, 0
	for _, key := range done {
		s.cuts.charge(c, -int64(len(key)+nameBytes))
		if c.owed[string(key)] {
			s.keepName(c, c.owedEarly, key)
		}
	}
	c.early, c.swept = nil, c.past.Aside.Walk(c.swept, c.at, func(r table.Record) bool {
		if r.Live() && !isLease(r) {
			done = append(done, bytes.Clone(r.Key()))
		}
		seen++
		return seen < s.Limits.PageRecords
	})
	for _, key := range done {
		if r := c.past.Aside.Get(key); r.Live() && !c.owed[string(key)] {
			s.forgetState(c, key, r)
		}
	}
	s.cuts.reweigh(c)
}

// forgetState undoes keepState, but for a tombstone.
func (s *Scanner) forgetState(c *cut, key []byte, r table.Record) {
	parts, size := c.past.Aside.Parts(r), len(r.Head())
	if c.mirrored[string(key)] {
		size += parts.Len() * mirroredBytes
	} else {
		parts.Ascend(table.Ballot{}, func(part table.Part) bool { size += len(part.Data); return true })
	}
	delete(c.mirrored, string(key))
	c.past.Aside.Propose(&table.Change{Key: key, Removed: true}, table.When{})
	s.cuts.charge(c, -int64(size))
}

// keepName puts a key into one of a cut's sets.
func (s *Scanner) keepName(c *cut, set map[string]bool, key []byte) {
	if !set[string(key)] {
		set[string(key)] = true
		s.cuts.charge(c, int64(len(key)+nameBytes))
	}
}
