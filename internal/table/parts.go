package table

import (
	"bytes"

	"github.com/tidwall/btree"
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

type heldPart struct {
	Part
	sum uint64
}

// Parts is a register's set of parts, ordered by ID. Nil is the empty set.
type Parts struct {
	// Cache is for the owner's use. It must depend on the parts alone, and is
	// cleared when anyone else changes them.
	Cache any

	tree  *btree.BTreeG[heldPart]
	sum   uint64
	bytes int
}

func newParts() *Parts {
	less := func(a, b heldPart) bool { return a.ID.Less(b.ID) }
	return &Parts{tree: btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
}

// Len returns the number of parts.
func (p *Parts) Len() int {
	if p == nil {
		return 0
	}
	return p.tree.Len()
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
	held, ok := p.find(id)
	return held.Data, ok
}

func (p *Parts) find(id Ballot) (heldPart, bool) {
	if p == nil {
		return heldPart{}, false
	}
	return p.tree.Get(heldPart{Part: Part{ID: id}})
}

// Ascend visits the parts from the given ID upward, while visit returns true.
func (p *Parts) Ascend(from Ballot, visit func(Part) bool) {
	if p != nil {
		p.tree.Ascend(heldPart{Part: Part{ID: from}}, func(h heldPart) bool { return visit(h.Part) })
	}
}

// Descend visits the parts from the newest downward, while visit returns true.
func (p *Parts) Descend(visit func(Part) bool) {
	if p != nil {
		p.tree.Reverse(func(h heldPart) bool { return visit(h.Part) })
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
		if _, ok := p.find(part.ID); !ok {
			sum += part.hash()
		}
	}
	return sum
}

func (p *Parts) add(part Part) {
	held := heldPart{part, part.hash()}
	old, _ := p.tree.Set(held)
	p.sum += held.sum - old.sum
	p.bytes += len(part.Data) - len(old.Data)
}

func (p *Parts) drop(id Ballot) {
	old, _ := p.tree.Delete(heldPart{Part: Part{ID: id}})
	p.sum -= old.sum
	p.bytes -= len(old.Data)
}

// DescendFrom visits the parts from the given ID downward, while visit returns
// true.
func (p *Parts) DescendFrom(from Ballot, visit func(Part) bool) {
	if p != nil {
		p.tree.Descend(heldPart{Part: Part{ID: from}}, func(h heldPart) bool { return visit(h.Part) })
	}
}

func (s *Slot) partsAt(place uint32) *Parts {
	if place == 0 {
		return nil
	}
	return s.parts[place-1]
}

// changeParts applies c's difference to the set at a place, or to a new one, and
// returns its place. A change that is borrowed came from another node or the disk.
func (s *Slot) changeParts(place uint32, c *Change, borrowed bool) uint32 {
	if place == 0 {
		place = s.allotParts()
	}
	parts := s.partsAt(place)
	before := parts.bytes
	for _, id := range c.Drop {
		parts.drop(id)
	}
	for _, part := range c.Add {
		if borrowed {
			part.Data = bytes.Clone(part.Data)
		}
		parts.add(part)
	}
	if borrowed {
		parts.Cache = nil
	}
	s.table.Bytes += int64(parts.bytes - before)
	return place
}

func (s *Slot) allotParts() (place uint32) {
	if last := len(s.vacantParts) - 1; last >= 0 {
		place, s.vacantParts = s.vacantParts[last], s.vacantParts[:last]
		s.parts[place-1] = newParts()
		return place
	}
	s.parts = append(s.parts, newParts())
	return uint32(len(s.parts))
}

func (s *Slot) freeParts(place uint32) {
	if place != 0 {
		s.table.Bytes -= int64(s.partsAt(place).bytes)
		s.parts[place-1], s.vacantParts = nil, append(s.vacantParts, place)
	}
}
