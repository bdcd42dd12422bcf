package table

import (
	"container/list"
	"math"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// Part is an immutable piece of a register's state, such as a pack of receipts
// or an edit of a large value. Its ID is never used for other bytes.
type Part struct {
	ID   Ballot
	Data []byte
}

func (p Part) hash() uint64 {
	return xxh3.HashSeed(p.Data, p.ID.Seq^uint64(p.ID.Epoch)<<40)
}

// Parts is a register's set of parts, ordered by ID. Nil is the empty set. The data
// that it hands out is valid until that part is dropped or the table is compacted.
type Parts struct {
	// Cache is for the owner's use. It must depend on the parts alone and share no
	// memory with them. It is cleared when anyone else changes them.
	Cache any

	table *Table
	// twin is the set with which this one shares cells: a register's and its draft's.
	twin   *Parts
	leaves []leaf
	// assembled is its place in the table's cache.
	assembled *list.Element
	// first and only are room for one leaf and one entry, which is all that most sets need.
	first [1]leaf
	only  [1]entry
	sum   uint64
	bytes int
}

// What a set and an entry take in Go's heap. A leaf is about two thirds full.
const (
	setOverhead   = int64(unsafe.Sizeof(Parts{})) + 16 - entryOverhead
	entryOverhead = int64(unsafe.Sizeof(entry{})) * 3 / 2
)

func newParts(t *Table) *Parts {
	p := &Parts{table: t}
	p.leaves = p.first[:0]
	return p
}

// Len returns the number of parts.
func (p *Parts) Len() (count int) {
	if p != nil {
		for _, l := range p.leaves {
			count += len(l)
		}
	}
	return count
}

// Bytes returns the size of all parts' data.
func (p *Parts) Bytes() int {
	if p == nil {
		return 0
	}
	return p.bytes
}

// Get returns a part's data.
func (p *Parts) Get(id Ballot) ([]byte, bool) {
	if e, ok := p.find(id); ok {
		return p.part(e).Data, true
	}
	return nil, false
}

func (p *Parts) find(id Ballot) (entry, bool) {
	if k, i, found := p.seek(id); found {
		return p.leaves[k][i], true
	}
	return entry{}, false
}

func (p *Parts) part(e entry) Part { return Part{e.id, p.table.arena.Cell(e.cell)[:e.size:e.size]} }

// Ascend visits the parts from the given ID upward, while visit returns true.
func (p *Parts) Ascend(from Ballot, visit func(Part) bool) {
	for k, i, _ := p.seek(from); p != nil && k < len(p.leaves); k, i = k+1, 0 {
		for _, e := range p.leaves[k][i:] {
			if !visit(p.part(e)) {
				return
			}
		}
	}
}

// Descend visits the parts from the newest downward, while visit returns true.
func (p *Parts) Descend(visit func(Part) bool) {
	p.DescendFrom(Ballot{math.MaxUint32, math.MaxUint64}, visit)
}

// DescendFrom visits the parts from the given ID downward, while visit returns true.
func (p *Parts) DescendFrom(from Ballot, visit func(Part) bool) {
	if p == nil || len(p.leaves) == 0 {
		return
	}
	k, end, found := p.seek(from)
	if found {
		end++
	}
	for ; k >= 0; k, end = k-1, leafEntries {
		for i := min(end, len(p.leaves[k])) - 1; i >= 0; i-- {
			if !visit(p.part(p.leaves[k][i])) {
				return
			}
		}
	}
}

// Sum returns the running hash of the parts.
func (p *Parts) Sum() uint64 {
	if p == nil {
		return 0
	}
	return p.sum
}

// sumAfter returns the running hash that the set would have after c.
func (p *Parts) sumAfter(c *Change) uint64 {
	sum := p.Sum()
	for _, id := range c.Drop {
		held, _ := p.find(id)
		sum -= held.sum
	}
	for _, part := range c.Add {
		held, _ := p.find(part.ID)
		sum += part.hash() - held.sum
	}
	return sum
}

func (p *Parts) add(part Part) {
	t := p.table
	e := entry{part.ID, part.hash(), t.arena.Alloc(len(part.Data)), uint32(len(part.Data))}
	copy(t.arena.Cell(e.cell), part.Data)
	p.count(e, 1)
	if k, i, found := p.seek(part.ID); found {
		p.release(p.leaves[k][i])
		p.leaves[k][i] = e
	} else {
		p.insert(k, i, e)
	}
}

func (p *Parts) drop(id Ballot) {
	if k, i, found := p.seek(id); found {
		p.release(p.leaves[k][i])
		p.remove(k, i)
	}
}

// count adds an entry to the totals, or with sign -1 takes it out.
func (p *Parts) count(e entry, sign int) {
	p.sum += uint64(sign) * e.sum
	p.bytes += sign * int(e.size)
	p.table.Bytes += int64(sign) * int64(e.size)
	p.table.partsOverhead += int64(sign) * entryOverhead
}

func (p *Parts) release(e entry) {
	p.count(e, -1)
	if p.twin.sharing(e) == nil {
		p.table.arena.Free(e.cell)
	}
}

// sharing returns the set's entry for the same cell, if it has one.
func (p *Parts) sharing(e entry) *entry {
	if k, i, found := p.seek(e.id); found && p.leaves[k][i].cell == e.cell {
		return &p.leaves[k][i]
	}
	return nil
}

// fork fills an empty set with the parts of another that has no twin. It copies no data.
func (p *Parts) fork(from *Parts) {
	p.twin, from.twin = from, p
	for _, l := range from.leaves {
		p.leaves = append(p.leaves, slices.Clone(l))
		for _, e := range l {
			p.count(e, 1)
		}
	}
}

func (s *Slot) partsAt(place uint32) *Parts {
	if place == 0 {
		return nil
	}
	return s.parts[place-1]
}

// changeParts applies c's difference to the set at a place, or to a new one, and
// returns its place. A change that is foreign came from another node or the disk.
func (s *Slot) changeParts(place uint32, c *Change, foreign bool) uint32 {
	if place == 0 {
		place = s.allotParts()
	}
	parts := s.partsAt(place)
	for _, id := range c.Drop {
		parts.drop(id)
	}
	for _, part := range c.Add {
		parts.add(part)
	}
	if foreign {
		parts.Cache = nil
		parts.SetAssembled(nil)
	}
	return place
}

func (s *Slot) allotParts() (place uint32) {
	s.table.enlist(s)
	s.table.partsOverhead += setOverhead
	s.partSets++
	if last := len(s.vacantParts) - 1; last >= 0 {
		place, s.vacantParts = s.vacantParts[last], s.vacantParts[:last]
		s.parts[place-1] = newParts(s.table)
		return place
	}
	s.parts = append(s.parts, newParts(s.table))
	return uint32(len(s.parts))
}

func (s *Slot) freeParts(place uint32) {
	parts := s.partsAt(place)
	if parts == nil {
		return
	}
	for _, l := range parts.leaves {
		for _, e := range l {
			parts.release(e)
		}
	}
	if parts.twin != nil {
		parts.twin.twin = nil
	}
	parts.leaves = nil
	parts.SetAssembled(nil)
	s.parts[place-1], s.vacantParts = nil, append(s.vacantParts, place)
	s.table.partsOverhead -= setOverhead
	s.partSets--
	if s.partSets == 0 {
		s.parts, s.vacantParts = nil, nil
	}
}
