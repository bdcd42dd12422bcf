// Package leaves keeps a sorted map of byte strings in a register's parts. The entries are cut
// into leaves, each of which is one part, so a change ships only the leaves that it touched.
//
// No leaf names another, and the head names none: a leaf's place follows from its first key. So
// neither the number of leaves nor their size is part of the format. See journal/collections.md.
package leaves

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"
	"unsafe"

	"github.com/regrid/regrid/internal/server/bundle"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// partKind is the first byte of a leaf, and of no other part of a register. A varint
// with the number of entries follows, and then those.
const partKind = 16

const (
	// A leaf may take usualBytes, or one share of a larger map, up to mostBytes. So a map
	// of 2 MiB has no more parts than a takeover can list in one message.
	usualBytes, mostBytes = 512, 4096
	shares                = 512

	// Estimates of processor time.
	searchWork = 100 * time.Nanosecond
	entryWork  = 20 * time.Nanosecond
	leafWork   = 200 * time.Nanosecond
)

// Directory lists a map's leaves in order. Only an owner has one, and may keep it from one
// Open to the next for as long as no one else changes the parts. The zero value is ready.
type Directory struct {
	leaves []leaf
	// sealed is unset while it describes a working copy, which may be abandoned.
	sealed bool
}

type leaf struct {
	id table.Ballot
	// prefix is that of its first key, which spares most searches a look at the part.
	prefix      uint64
	count, size int32
	// draft is one more than its place in Map.drafts, or zero if the part with the id is still right.
	draft int32
}

// Bytes returns the memory that a directory takes. It may be nil.
func (d *Directory) Bytes() int64 {
	if d == nil {
		return 0
	}
	return int64(cap(d.leaves)) * int64(unsafe.Sizeof(leaf{}))
}

// Map is a working copy of one map at a time. Reusing one keeps it from allocating.
// The keys and values that it hands out last until its next change.
type Map struct {
	*Directory
	own   Directory
	parts *table.Parts
	// leafBytes, unless zero, overrides the size of leaves.
	leafBytes int
	totals
	edits
	// Work adds up estimates of the processor time taken.
	Work time.Duration
}

type totals struct{ count, size int }

// Stored is a map as a node holds it.
type Stored struct {
	// Root is what Seal returned, or empty for an empty map.
	Root  []byte
	Parts *table.Parts
	// Directory is nil if none is kept.
	Directory *Directory
	// LeafBytes is zero but in tests, which want many leaves.
	LeafBytes int
}

// Open starts work on a map, and reports whether it is whole.
func (m *Map) Open(s Stored) bool {
	m.own.sealed = false
	m.Directory, m.parts, m.leafBytes, m.totals = cmp.Or(s.Directory, &m.own), s.Parts, s.LeafBytes, totals{}
	r, inParts := wire.NewReader(s.Root), 0
	if len(s.Root) > 0 {
		m.count, inParts = int(r.Uint32()), int(r.Uint32())
	}
	if inParts > 0 {
		m.size = int(r.Uint32())
		m.sealed = m.sealed || m.list(inParts)
		return m.sealed
	}
	m.leaves, m.size, m.sealed, m.edited = m.leaves[:0], r.Len(), false, true
	if m.size > 0 {
		m.leaves = append(m.leaves, leaf{draft: m.newDraft(r.Rest())})
		m.store(0, m.entries(0), m.count)
	}
	return r.Err() == nil && (m.count == 0) == (m.size == 0)
}

// list fills the directory from the parts, and reports whether they add up to the totals.
func (m *Map) list(expected int) bool {
	var found totals
	retired := map[table.Ballot]bool{}
	m.leaves = m.leaves[:0]
	m.parts.Descend(func(part table.Part) bool {
		m.Work += entryWork
		for _, id := range bundle.Retired(part) {
			retired[id] = true
		}
		if r := wire.NewReader(part.Data); r.Byte() == partKind && !retired[part.ID] {
			count, entries := int(r.Uint32()), r.Rest()
			m.leaves = append(m.leaves, leaf{id: part.ID, prefix: prefixOf(firstKey(entries)), count: int32(count), size: int32(len(entries))})
			found.count, found.size = found.count+count, found.size+len(entries)
		}
		return len(m.leaves) < expected
	})
	slices.SortFunc(m.leaves, func(a, b leaf) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return bytes.Compare(firstKey(m.inPart(a.id, a.size)), firstKey(m.inPart(b.id, b.size)))
	})
	m.Work += time.Duration(len(m.leaves)) * leafWork
	return found == m.totals
}

// entries returns those of a leaf, which must not be changed.
func (m *Map) entries(i int) []byte {
	l := &m.leaves[i]
	if l.draft != 0 {
		return m.drafts[l.draft-1].entries
	}
	return m.inPart(l.id, l.size)
}

func (m *Map) inPart(id table.Ballot, size int32) []byte {
	data, _ := m.parts.Get(id)
	return data[len(data)-int(size):]
}

func (m *Map) limit() int {
	return cmp.Or(m.leafBytes, min(max(m.size/shares, usualBytes), mostBytes))
}

// Len returns the number of entries.
func (m *Map) Len() int { return m.count }

// Seal writes the leaves that have changed into c, and appends the root, which belongs in the head.
// That holds the entries too, if they fit in one small leaf.
func (m *Map) Seal(root []byte, c *table.Change, nextID func() table.Ballot) []byte {
	m.Settle()
	c.Drop = append(c.Drop, m.dropped...)
	root = binary.AppendUvarint(root, uint64(m.count))
	switch {
	case m.count == 0:
		return append(root, 0)
	case len(m.leaves) == 1 && m.leaves[0].draft != 0 && m.size <= m.limit():
		return append(append(root, 0), m.entries(0)...)
	}
	for i := 0; m.edited && i < len(m.leaves); i++ {
		if l := &m.leaves[i]; l.draft != 0 {
			data := append(c.PartRoom(1+binary.MaxVarintLen32+int(l.size)), partKind)
			data = append(binary.AppendUvarint(data, uint64(l.count)), m.entries(i)...)
			l.id, l.draft = nextID(), 0
			c.Add = append(c.Add, table.Part{ID: l.id, Data: data})
		}
	}
	m.sealed = true
	return binary.AppendUvarint(binary.AppendUvarint(root, uint64(len(m.leaves))), uint64(m.size))
}

// Close ends the work on a map, sealed or not.
func (m *Map) Close() {
	m.Directory, m.parts, m.Work = nil, nil, 0
	m.reset()
}
