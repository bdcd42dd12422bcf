package leaves

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/table"
)

// This file makes every change to the directory, and notes how to take it back. A leaf is
// copied before its first change after a mark, so an undo restores the very same parts.

// edits is what a working copy has done since Open.
type edits struct {
	// drafts up to its capacity have buffers to reuse. free numbers those within its length that no leaf has.
	drafts []draft
	free   []int32
	// steps can be undone. edited says that there were others, which have dropped these parts.
	steps   []step
	edited  bool
	dropped []table.Ballot
	// cleared has the directory from before each step that has emptied it, and droppedAll says that one was among the others.
	cleared    []Directory
	droppedAll bool
	// marks counts the calls of Mark.
	marks int
	entry []byte
}

// draft holds the entries of a leaf that is in no part yet.
type draft struct {
	entries []byte
	// marks is the count as of its making.
	marks int
}

// step has put one leaf or none at an index, in the place of one or none. With neither, it has removed all shelves.
type step struct {
	at             int
	old            leaf
	added, removed bool
}

// Mark is a state to which a map can return.
type Mark struct {
	totals
	steps int
}

// Mark returns the present state. It lasts until Settle, or an Undo to an earlier one.
func (m *Map) Mark() Mark {
	m.marks++
	return Mark{m.totals, len(m.steps)}
}

// ChangedSince reports whether there is anything to undo.
func (m *Map) ChangedSince(mark Mark) bool { return len(m.steps) > mark.steps }

// Undo returns to a state.
func (m *Map) Undo(mark Mark) {
	for _, s := range slices.Backward(m.steps[mark.steps:]) {
		if s.added {
			m.free = append(m.free, m.at(s.at).draft)
		}
		switch {
		case !s.removed && !s.added:
			last := len(m.cleared) - 1
			*m.Directory, m.cleared = m.cleared[last], m.cleared[:last]
		case !s.removed:
			m.remove(s.at, s.at+1)
		case !s.added:
			m.insert(s.at, s.old)
		default:
			m.set(s.at, s.old)
		}
	}
	m.sealed = m.sealed || !m.edited && mark.steps == 0 && len(m.steps) > 0
	m.totals, m.steps = mark.totals, m.steps[:mark.steps]
}

// Settle ends all marks.
func (m *Map) Settle() {
	m.dropped = slices.Grow(m.dropped, len(m.steps))
	for i := range m.steps {
		if s := &m.steps[i]; s.old.draft != 0 {
			m.free = append(m.free, s.old.draft)
		} else if s.removed {
			m.dropped = append(m.dropped, s.old.id)
		}
		m.edited = true
	}
	m.steps, m.cleared, m.droppedAll = m.steps[:0], nil, m.droppedAll || len(m.cleared) > 0
}

func (m *Map) note(s step) { m.steps, m.sealed = append(m.steps, s), false }

// edit returns a leaf's entries for the caller to change, and then to store.
func (m *Map) edit(i int) []byte {
	l := *m.at(i)
	if l.draft == 0 {
		m.Work += leafWork + time.Duration(l.size) // for sending and storing it
		m.Rewritten += int(l.size)
	}
	if l.draft == 0 || m.drafts[l.draft-1].marks != m.marks {
		m.note(step{at: i, old: l, added: true, removed: true})
		l.draft = m.newDraft(m.entries(i))
		m.set(i, l)
	}
	return m.drafts[l.draft-1].entries
}

func (m *Map) store(i int, entries []byte, count int) {
	l := *m.at(i)
	m.drafts[l.draft-1].entries = entries
	l.prefix, l.count, l.size = prefixOf(firstKey(entries)), int32(count), int32(len(entries))
	m.set(i, l)
}

func (m *Map) insertLeaf(i int, entries []byte, count int) {
	m.Work += leafWork + time.Duration(len(entries))
	m.note(step{at: i, added: true})
	m.insert(i, leaf{draft: m.newDraft(entries)})
	m.store(i, m.entries(i), count)
}

func (m *Map) removeLeaves(from, to int) {
	m.steps = slices.Grow(m.steps, to-from)
	for i := to - 1; i >= from; i-- {
		l := *m.at(i)
		m.note(step{at: i, old: l, removed: true})
		m.count, m.size, m.Work = m.count-int(l.count), m.size-int(l.size), m.Work+leafWork
	}
	m.remove(from, to)
}

// removeShelves takes the same time however many leaves there are.
func (m *Map) removeShelves() {
	m.note(step{})
	m.cleared, m.Work = append(m.cleared, *m.Directory), m.Work+time.Duration(m.length)*entryWork
	m.empty()
}

func (m *Map) newDraft(entries []byte) (number int32) {
	if last := len(m.free) - 1; last >= 0 {
		number, m.free = m.free[last], m.free[:last]
	} else {
		m.drafts = slices.Grow(m.drafts, 1)[:len(m.drafts)+1]
		number = int32(len(m.drafts))
	}
	d := &m.drafts[number-1]
	d.entries, d.marks = append(slices.Grow(d.entries[:0], m.limit()), entries...), m.marks
	m.Work += time.Duration(len(entries) / 8)
	return number
}

// reset keeps only so much memory as most rounds need.
func (e *edits) reset() {
	const keptBytes, keptDrafts, keptSteps = 8 << 10, 1024, 4096
	if max(cap(e.steps), cap(e.drafts), cap(e.dropped)) > keptSteps {
		*e = edits{}
	}
	for i := range e.drafts {
		if d := &e.drafts[i]; cap(d.entries) > keptBytes || i >= keptDrafts {
			d.entries = nil
		}
	}
	if cap(e.entry) > keptBytes {
		e.entry = nil
	}
	e.drafts, e.free, e.steps, e.dropped, e.edited = e.drafts[:0], e.free[:0], e.steps[:0], e.dropped[:0], false
	e.cleared, e.droppedAll = nil, false
}
