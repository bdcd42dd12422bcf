package table

import (
	"slices"
	"sort"

	"github.com/regrid/regrid/internal/server/table/arena"
)

// entry is a part without pointers, which the garbage collector need not look into.
type entry struct {
	id   Ballot
	sum  uint64
	cell arena.Ref
	size uint32
}

// leaf is a run of entries in order of ID. None is empty, and any two neighbours
// hold more than half a leaf.
type leaf []entry

const (
	leafEntries = 128
	spareLeaves = 32
)

// seek returns where an ID is, or would go: entry i of leaf k.
func (p *Parts) seek(id Ballot) (k, i int, found bool) {
	if p == nil || len(p.leaves) == 0 {
		return 0, 0, false
	}
	k = len(p.leaves) - 1
	if last := p.leaves[k]; last[len(last)-1].id.Less(id) {
		return k, len(last), false // as for nearly every new part
	}
	k = sort.Search(k, func(k int) bool { return id.Less(p.leaves[k+1][0].id) })
	l := p.leaves[k]
	i = sort.Search(len(l), func(i int) bool { return !l[i].id.Less(id) })
	return k, i, i < len(l) && l[i].id == id
}

func (p *Parts) insert(k, i int, e entry) {
	switch {
	case len(p.leaves) == 0:
		p.leaves = append(p.leaves, p.only[:0])
	case len(p.leaves[k]) == leafEntries:
		cut := leafEntries / 2
		if k == len(p.leaves)-1 && i == leafEntries {
			cut = i
		}
		p.leaves = slices.Insert(p.leaves, k+1, append(p.table.newLeaf(), p.leaves[k][cut:]...))
		p.leaves[k] = p.leaves[k][:cut]
		if i >= cut {
			k, i = k+1, i-cut
		}
	}
	p.leaves[k] = slices.Insert(p.leaves[k], i, e)
}

func (p *Parts) remove(k, i int) {
	p.leaves[k] = slices.Delete(p.leaves[k], i, i+1)
	fitsWithNext := func(k int) bool {
		return k >= 0 && k+1 < len(p.leaves) && len(p.leaves[k])+len(p.leaves[k+1]) <= leafEntries/2
	}
	switch {
	case len(p.leaves[k]) == 0:
	case fitsWithNext(k - 1):
		p.leaves[k-1] = append(p.leaves[k-1], p.leaves[k]...)
	case fitsWithNext(k):
		p.leaves[k] = append(p.leaves[k], p.leaves[k+1]...)
		k++
	default:
		return
	}
	p.table.spareLeaf(p.leaves[k])
	p.leaves = slices.Delete(p.leaves, k, k+1)
}

func (t *Table) newLeaf() leaf {
	last := len(t.leaves) - 1
	if last < 0 {
		return make(leaf, 0, leafEntries)
	}
	l := t.leaves[last]
	t.leaves = slices.Delete(t.leaves, last, last+1)
	return l
}

func (t *Table) spareLeaf(l leaf) {
	if cap(l) >= leafEntries && len(t.leaves) < spareLeaves {
		t.leaves = append(t.leaves, l[:0])
	}
}
