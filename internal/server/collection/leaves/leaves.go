// Package leaves keeps a sorted map of byte strings in a register's parts. The entries are cut
// into leaves, each of which is one part, so a change ships only the leaves that it touched.
//
// No leaf names another, and the head names none: a leaf's place follows from its first key. So
// neither the number of leaves nor their size is part of the format. See journal/collections.md.
package leaves

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// partKind is the first byte of a leaf, and of no other part of a register. Any mark of its Side
// follows, then a varint with the number of entries, and then those.
const partKind = table.LeafKind

const (
	// UsualBytes bounds a leaf of several entries, and so what a change to one of them ships.
	UsualBytes = 512

	// Estimates of processor time.
	searchWork = 100 * time.Nanosecond
	entryWork  = 20 * time.Nanosecond
	leafWork   = 200 * time.Nanosecond
)

// Map is a working copy of one map at a time. Reusing one keeps it from allocating.
// The keys and values that it hands out last until its next change.
type Map struct {
	*Directory
	own    Directory
	parts  *table.Parts
	side   Side
	shared bool
	// leafBytes, unless zero, overrides the size of leaves.
	leafBytes int
	totals
	edits
	// Work adds up estimates of the processor time taken. MostWork, unless zero, is what the caller may add with one command.
	Work, MostWork time.Duration
	// Rewritten adds up the bytes of the stored leaves that have been changed.
	Rewritten int
}

type totals struct{ count, size int }

// Stored is a map as a node holds it.
type Stored struct {
	// Root is what Seal returned, or empty for an empty map.
	Root  []byte
	Parts *table.Parts
	Side  Side
	// Shared says that the parts may have a map on the other side too.
	Shared bool
	// Directory is nil if none is kept.
	Directory *Directory
	// LeafBytes is zero but in tests, which want many leaves.
	LeafBytes int
}

// Open starts work on a map, and reports whether it is whole.
func (m *Map) Open(s Stored) bool {
	m.own.sealed, m.side, m.shared = false, s.Side, s.Shared
	m.Directory, m.parts, m.leafBytes, m.totals = cmp.Or(s.Directory, &m.own), s.Parts, s.LeafBytes, totals{}
	r, inParts := wire.NewReader(s.Root), 0
	if len(s.Root) > 0 {
		m.count, inParts = int(r.Uint32()), int(r.Uint32())
	}
	if !m.sealed || inParts == 0 {
		m.Serials = nil
	}
	if inParts > 0 {
		m.size = int(r.Uint32())
		m.sealed = m.sealed || m.list(inParts)
		return m.sealed
	}
	m.empty()
	m.size, m.sealed, m.edited = r.Len(), false, true
	if m.size > 0 {
		m.insert(0, leaf{draft: m.newDraft(r.Rest())})
		m.store(0, m.entries(0), m.count)
	}
	return r.Err() == nil && (m.count == 0) == (m.size == 0)
}

// entries returns those of a leaf, which must not be changed.
func (m *Map) entries(i int) []byte { return m.entriesOf(m.at(i)) }

func (m *Map) entriesOf(l *leaf) []byte {
	if l.draft != 0 {
		return m.drafts[l.draft-1].entries
	}
	return m.inPart(l.id, l.size)
}

func (m *Map) inPart(id table.Ballot, size int32) []byte {
	data, _ := m.parts.Get(id)
	return data[len(data)-int(size):]
}

func (m *Map) limit() int { return cmp.Or(m.leafBytes, UsualBytes) }

// Len returns the number of entries.
func (m *Map) Len() int { return m.count }

// Seal writes the leaves that have changed into c, and appends the root, which belongs in the head.
// That holds the entries too, if it may and they fit in one small leaf.
func (m *Map) Seal(root []byte, mayHoldEntries bool, c *table.Change, nextID func() table.Ballot) []byte {
	m.Settle()
	if m.droppedAll {
		retired := m.retired()
		m.dropped = slices.DeleteFunc(m.storedLeaves(), func(id table.Ballot) bool { return retired[id] })
	}
	c.Drop = append(c.Drop, m.dropped...)
	root = binary.AppendUvarint(root, uint64(m.count))
	switch {
	case m.count == 0:
		return append(root, 0)
	case mayHoldEntries && m.length == 1 && m.at(0).draft != 0 && m.size <= m.limit():
		return append(append(root, 0), m.entries(0)...)
	}
	for k := 0; m.edited && k < len(m.shelves); k++ {
		s := &m.shelves[k]
		for i := s.firstDraft; s.drafts > 0; i, s.firstDraft = i+1, shelfLeaves {
			if l := &s.leaves[i]; l.draft != 0 {
				data := m.side.beginLeaf(c.PartRoom(2 + binary.MaxVarintLen32 + int(l.size)))
				data = append(binary.AppendUvarint(data, uint64(l.count)), m.entriesOf(l)...)
				l.id, l.draft, s.drafts = nextID(), 0, s.drafts-1
				c.Add = append(c.Add, table.Part{ID: l.id, Data: data})
			}
		}
	}
	m.sealed = true
	return binary.AppendUvarint(binary.AppendUvarint(root, uint64(m.length)), uint64(m.size))
}

// Close ends the work on a map, sealed or not.
func (m *Map) Close() {
	m.Directory, m.parts, m.Work, m.Rewritten = nil, nil, 0, 0
	m.reset()
}
