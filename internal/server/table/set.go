package table

import (
	"container/list"
	"slices"
	"unsafe"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/table/arena"
)

// This file says where a set of parts lies. With single-use ids millions of registers have
// one, and marking as many objects would keep the garbage collector busy for seconds. So a set
// is one cell of the arena, which holds up to a leaf of entries. The few sets that need more
// have an annex in Go's heap.

// annex is what some sets have beside their cell.
type annex struct {
	// If hasTree, the set's entries are in tree and not in its cell.
	hasTree bool
	tree    tree
	near    finger
	// twin is the set with which this one shares parts' cells: a register's, and its draft's or mirror's. Both have trees.
	twin *annex
	// inherited is the size of the parts that a twin has dropped, and so left to this set.
	inherited int64
	// hasLeaves says that the tree has had a part of LeafKind. large.go explains the next three.
	hasLeaves bool
	others    *others
	drops     fifo.Queue[Ballot]
	starts    []Ballot

	cache any
	// cacheBytes is what the owner has said that the cache takes.
	cacheBytes int64
	// assembled is its place in the table's cache, and spare that among its spares.
	assembled, spare *list.Element
}

const (
	setBytes   = int(unsafe.Sizeof(Parts{}))
	entryBytes = int(unsafe.Sizeof(entry{}))
	// annexBytes allows for a small cache, and treeEntryBytes for leaves that are two thirds full.
	annexBytes     = int64(unsafe.Sizeof(annex{})) + 96
	treeEntryBytes = int64(entryBytes) * 3 / 2
)

// A set's place is one more than its cell's Ref, so that zero is none.
func placeOf(ref arena.Ref) uint32 { return uint32(ref) + 1 }
func refOf(place uint32) arena.Ref { return arena.Ref(place - 1) }

func (t *Table) partsAt(place uint32) *Parts {
	if place == 0 {
		return nil
	}
	return (*Parts)(unsafe.Pointer(unsafe.SliceData(t.arena.Cell(refOf(place)))))
}

// own returns the entries in the set's cell.
func (p *Parts) own() leaf {
	return unsafe.Slice((*entry)(unsafe.Add(unsafe.Pointer(p), setBytes)), p.room)[:p.count]
}

// leaves returns all of a set's entries. It needs the caller's room for a tree of one leaf.
func (p *Parts) leaves(one *[1]leaf) tree {
	switch {
	case p == nil:
		return nil
	case p.count > 0:
		one[0] = p.own()
		return one[:]
	case p.annex != 0:
		return p.annexed().tree
	}
	return nil
}

// placeParts puts a set in a new cell, with these entries and room for at least so many.
func (t *Table) placeParts(set Parts, entries leaf, room int) (place uint32) {
	ref := t.arena.Alloc(setBytes + max(room, 1)*entryBytes)
	cell := t.arena.Cell(ref)
	clear(cell[:setBytes]) // When a pointer is stored, the garbage collector may look at what it replaces.
	set.count, set.room = uint16(len(entries)), uint16(min((len(cell)-setBytes)/entryBytes, leafEntries))
	p := t.partsAt(placeOf(ref))
	*p = set
	copy(p.own(), entries)
	return placeOf(ref)
}

// fit gives a set the form and the cell that suit it once so many parts have been added,
// and returns its new place.
func (t *Table) fit(place uint32, added int) uint32 {
	p := t.partsAt(place)
	entries, a := p.own(), p.large()
	if a != nil {
		if a.twin != nil || len(a.tree) > 1 || p.Len()+added > leafEntries/2 {
			return place
		}
		entries = slices.Concat(a.tree...)
		t.onHeap -= int64(len(entries)) * treeEntryBytes
		a.hasTree, a.tree, a.hasLeaves, a.others = false, nil, false, nil
	}
	if a := p.annexed(); a != nil && a.cache == nil && a.assembled == nil {
		p.dropAnnex()
	}
	room := len(entries) + added
	switch {
	case room > leafEntries:
		p.enlarge()
		entries, room = nil, 0
	case a == nil && room <= int(p.room) && room+1 >= int(p.room)/2:
		return place
	}
	moved := t.placeParts(*p, entries, min(room+room/4, leafEntries))
	t.arena.Free(refOf(place))
	return moved
}

// annexed returns the set's annex, or nil.
func (p *Parts) annexed() *annex {
	if p.annex == 0 {
		return nil
	}
	return p.table.annexes[p.annex-1]
}

// large returns the set's annex if that has its entries, and otherwise nil.
func (p *Parts) large() *annex {
	if a := p.annexed(); a != nil && a.hasTree {
		return a
	}
	return nil
}

func (p *Parts) needAnnex() *annex {
	if t := p.table; p.annex == 0 {
		if last := len(t.vacantAnnexes) - 1; last >= 0 {
			p.annex, t.vacantAnnexes = t.vacantAnnexes[last], t.vacantAnnexes[:last]
		} else {
			t.annexes = append(t.annexes, nil)
			p.annex = uint32(len(t.annexes))
		}
		t.annexes[p.annex-1] = new(annex)
		t.onHeap += annexBytes
	}
	return p.annexed()
}

func (p *Parts) dropAnnex() {
	a, t := p.annexed(), p.table
	if a == nil {
		return
	}
	if a.twin != nil {
		a.twin.twin = nil
	}
	t.spares.forget(a)
	t.annexes[p.annex-1], t.vacantAnnexes = nil, append(t.vacantAnnexes, p.annex)
	t.onHeap -= annexBytes + a.cacheBytes + int64(a.drops.Len())*notedDropBytes
	p.annex = 0
	if len(t.vacantAnnexes) == len(t.annexes) {
		t.annexes, t.vacantAnnexes = nil, nil
	}
}

// enlarge moves the set's entries to a tree, unless they are in one.
func (p *Parts) enlarge() *annex {
	a := p.needAnnex()
	if p.count > 0 {
		a.tree, a.hasLeaves = tree{slices.Clone(p.own())}, slices.ContainsFunc(p.own(), entry.isLeaf)
		p.table.onHeap += int64(p.count) * treeEntryBytes
	}
	a.hasTree, p.count = true, 0
	return a
}

// sharing returns the twin's entry for the same cell, if there is one. The annex may be nil.
func (a *annex) sharing(e entry) *entry {
	if a == nil || a.twin == nil {
		return nil
	}
	leaves := a.twin.tree
	if k, i, found := leaves.seek(e.id, &a.twin.near); found && leaves[k][i].cell == e.cell {
		return &leaves[k][i]
	}
	return nil
}

// Cache returns what SetCache was last given, or nil.
func (p *Parts) Cache() any {
	if a := p.annexed(); a != nil {
		return a.cache
	}
	return nil
}

// SetCache keeps something for the owner's use. It must depend on the parts alone and share
// no memory with them. It is dropped when anyone else changes them.
func (p *Parts) SetCache(cache any) {
	if cache != nil || p.annex != 0 {
		p.needAnnex().cache = cache
		p.SetCacheBytes(0)
		p.table.spares.forget(p.annexed())
	}
}

// SetCacheBytes counts a cache that has grown large toward the table's memory.
func (p *Parts) SetCacheBytes(bytes int64) {
	a := p.annexed()
	p.table.onHeap += bytes - a.cacheBytes
	a.cacheBytes = bytes
}
