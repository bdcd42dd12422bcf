package bundle

import (
	"slices"

	"github.com/regrid/regrid/internal/server/table"
)

// This file is for a tenure that serves before its sweep is chosen, by members that vouch for single registers.
//
// A later takeover may then find a torn bundle that this one has never seen. So the owner cannot call all bundles
// up to some ballot settled. The mark lists its own apart, and only their undos go. Those that it has
// inherited stay, and no new one begins until all their keys are vouched for.

const (
	// mostEarly bounds the tenures that a mark lists. After so many without a sweep, bundles wait for one.
	mostEarly = 64
	// mostAsked is how many of the inherited keys are vouched for at a time.
	mostAsked = 256
)

type early struct {
	// inherited are the keys with undos of earlier tenures that have yet to be vouched for.
	inherited []string
	// recorded is the latest bundle that the takeover has found settled.
	recorded table.Ballot
	// The mark that was proposed at markSeq settles this tenure's bundles up to marked, and a chosen one those up to released.
	marked, released table.Ballot
	markSeq          uint64
}

// MayBeginEarly reports whether a slot may have new bundles before its sweep is chosen.
func MayBeginEarly(registers *table.Slot) bool { return len(markOf(registers).early) < mostEarly }

// Settle reports whether the inherited bundles are whole for good, and otherwise asks for that. The book may be nil.
func (b *Book) Settle() bool {
	if b == nil {
		return true
	}
	rest := max(len(b.early.inherited)-mostAsked, 0)
	asked := slices.DeleteFunc(b.early.inherited[rest:], func(key string) bool { return b.Leader.Settle([]byte(key)) })
	b.early.inherited = b.early.inherited[:rest+len(asked)]
	return len(b.early.inherited) == 0
}

func (b *Book) isReleased(id table.Ballot) bool {
	return !b.released.Less(id) || reaches(b.early.released, id)
}

// reaches reports whether a bundle is the last one, or an earlier one of that tenure.
func reaches(last, id table.Ballot) bool { return last.Epoch == id.Epoch && !last.Less(id) }

// markEarly is Mark before the sweep.
func (b *Book) markEarly() {
	e := &b.early
	if b.chosen.Epoch != b.open.Epoch || e.marked == b.chosen || e.released != e.marked {
		return
	}
	m := markOf(b.Registers)
	m.all = m.all.Max(e.recorded)
	m.early = slices.DeleteFunc(m.early, func(last table.Ballot) bool { return last.Epoch == b.chosen.Epoch || !m.all.Less(last) })
	m.early = append(m.early, b.chosen)
	b.propose(m)
	e.marked, e.markSeq = b.chosen, b.Leader.Seq()
}
