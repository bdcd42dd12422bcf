package table

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/server/table/arena"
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

// Parts is a register's set of parts, ordered by ID. Nil is the empty set. The set is
// valid until it next changes, and the data that it hands out until that part is
// dropped. Neither outlasts a compaction.
//
// It lies in a cell of the arena, and its entries follow it there; see set.go.
type Parts struct {
	// table owns the arena, so it does not matter that the garbage collector cannot see this pointer.
	table *Table
	sum   uint64
	bytes int
	// annex is one more than a place in Table.annexes, or zero.
	annex uint32
	// The cell holds count entries, and has room for so many.
	count, room uint16
}

// Len returns the number of parts.
func (p *Parts) Len() (count int) {
	for _, l := range p.leaves(new([1]leaf)) {
		count += len(l)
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

// Loan keeps a part's data readable, from any goroutine, whatever becomes of the part.
type Loan = arena.Loan

// Lend returns a loan of the data from an offset on. The set must have the part, which must be large.
func (p *Parts) Lend(id Ballot, from int) *Loan {
	e, _ := p.find(id)
	return p.table.arena.Lend(e.cell, from, e.bytes())
}

func (p *Parts) find(id Ballot) (entry, bool) {
	leaves := p.leaves(new([1]leaf))
	if k, i, found := p.seek(leaves, id); found {
		return leaves[k][i], true
	}
	return entry{}, false
}

func (p *Parts) seek(leaves tree, id Ballot) (k, i int, found bool) {
	if p != nil && p.annex != 0 && p.annexed().starts != nil {
		p.annexed().aim(id)
	}
	return leaves.seek(id, p.finger(new(finger)))
}

// finger returns where to search the set's leaves. A small set is searched from its start, where most parts go.
func (p *Parts) finger(atStart *finger) *finger {
	if p != nil && p.annex != 0 {
		return &p.annexed().near
	}
	return atStart
}

func (p *Parts) part(e entry) Part {
	return Part{e.id, p.table.arena.Cell(e.cell)[:e.bytes():e.bytes()]}
}

func (p *Parts) fetched(e entry) Part {
	part := p.part(e)
	fetchStart(nil, part.Data)
	return part
}

// Ascend visits the parts from the given ID upward, while visit returns true. It fetches each
// part's data, for a visitor that gathers them first and reads them later.
func (p *Parts) Ascend(from Ballot, visit func(Part) bool) {
	p.leaves(new([1]leaf)).ascend(from, p.finger(new(finger)), func(e *entry) bool { return visit(p.fetched(*e)) })
}

// DescendFrom visits the parts from the given ID downward, while visit returns true.
func (p *Parts) DescendFrom(from Ballot, visit func(Part) bool) {
	p.leaves(new([1]leaf)).descend(from, p.finger(new(finger)), func(e *entry) bool { return visit(p.part(*e)) })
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

// add needs room in the cell, unless the set has a tree. It returns any part with that ID as drop does.
func (p *Parts) add(part Part) (replaced Part) {
	t := p.table
	e := entry{part.ID, part.hash(), t.arena.Alloc(len(part.Data)), uint32(len(part.Data))}
	if copy(t.arena.Cell(e.cell), part.Data) > 0 && part.Data[0] == LeafKind {
		e.size |= leafBit
	}
	p.tally(e, 1)
	leaves := p.leaves(new([1]leaf))
	switch k, i, found := p.seek(leaves, part.ID); {
	case found:
		replaced = p.part(leaves[k][i])
		p.release(leaves[k][i])
		leaves[k][i] = e
	case p.large() != nil:
		a := p.large()
		a.tree, a.hasLeaves = a.tree.insert(t, k, i, e), a.hasLeaves || e.isLeaf()
		a.others.add(t, &e)
		a.noteStarts(k)
	default:
		p.count++
		own := p.own()
		copy(own[i+1:], own[i:])
		own[i] = e
	}
	return replaced
}

// drop returns the part, if the set had it. Its data lasts until the table next allocates.
func (p *Parts) drop(id Ballot) (dropped Part) {
	leaves := p.leaves(new([1]leaf))
	k, i, found := p.seek(leaves, id)
	if !found {
		return dropped
	}
	dropped = p.part(leaves[k][i])
	p.release(leaves[k][i])
	if a := p.large(); a != nil {
		a.others.drop(p.table, &leaves[k][i])
		a.noteDrop(p.table, id)
		a.tree = a.tree.remove(p.table, k, i)
		a.noteStarts(k)
	} else {
		p.count = uint16(len(slices.Delete(p.own(), i, i+1)))
	}
	return dropped
}

// tally adds an entry to the totals, or with sign -1 takes it out.
func (p *Parts) tally(e entry, sign int) {
	p.sum += uint64(sign) * e.sum
	p.bytes += sign * e.bytes()
	p.table.Bytes += int64(sign) * int64(e.bytes())
	if p.large() != nil {
		p.table.onHeap += int64(sign) * treeEntryBytes
	}
}

func (p *Parts) release(e entry) {
	p.tally(e, -1)
	if p.large().sharing(e) == nil {
		p.table.arena.Free(e.cell)
	} else {
		p.large().twin.inherited += int64(e.bytes())
	}
}

// fork fills an empty set with the parts of another. It copies no data, unless that has a twin already.
func (p *Parts) fork(from *Parts) {
	if from.enlarge().twin != nil {
		p.enlarge()
		from.Ascend(Ballot{}, func(part Part) bool { p.add(part); return true })
		return
	}
	ours, theirs := p.enlarge(), from.enlarge()
	ours.twin, theirs.twin, ours.hasLeaves = theirs, ours, theirs.hasLeaves
	for _, l := range theirs.tree {
		ours.tree = append(ours.tree, slices.Clone(l))
		for _, e := range l {
			p.tally(e, 1)
		}
	}
}

// changeParts applies c's difference to the set at a place, or to a new one, and
// returns its new place. A change that is foreign came from another node or the disk.
func (s *Slot) changeParts(place uint32, at Position, c *Change, foreign bool) uint32 {
	if place == 0 {
		place = s.allotParts(len(c.Add))
	}
	parts := s.partsAt(place)
	for _, id := range slices.Backward(c.Drop) { // If many go, few entries then have to move.
		if dropped := parts.drop(id); s.undos.any() {
			s.countUndo(dropped, at, -1)
		}
	}
	if foreign {
		parts.SetCache(nil)
		parts.SetAssembled(nil)
	}
	place = s.table.fit(place, len(c.Add))
	parts = s.partsAt(place)
	for _, part := range c.Add {
		replaced := parts.add(part)
		s.countUndo(part, at, 1)
		s.countUndo(replaced, at, -1)
	}
	return place
}

func (s *Slot) partsAt(place uint32) *Parts { return s.table.partsAt(place) }

func (s *Slot) allotParts(entries int) (place uint32) {
	s.table.enlist(s)
	s.partSets++
	return s.table.placeParts(Parts{table: s.table}, nil, min(entries, leafEntries))
}

func (s *Slot) freeParts(place uint32, at Position) {
	parts := s.partsAt(place)
	if parts == nil {
		return
	}
	s.countUndos(parts, at, -1)
	for _, l := range parts.leaves(new([1]leaf)) {
		for _, e := range l {
			parts.release(e)
		}
	}
	parts.SetAssembled(nil)
	parts.dropAnnex()
	s.table.arena.Free(refOf(place))
	s.partSets--
}
