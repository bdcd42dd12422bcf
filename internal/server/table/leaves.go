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
	// size has leafBit too, if the part is of LeafKind.
	size uint32
}

const leafBit = 1 << 31

func (e entry) bytes() int   { return int(e.size &^ leafBit) }
func (e entry) isLeaf() bool { return e.size&leafBit != 0 }

// leaf is a run of entries in order of ID.
type leaf []entry

// tree is leaves in order. None is empty, and any two neighbours hold more than half a leaf.
type tree []leaf

const (
	leafEntries = 128
	spareLeaves = 32
)

// finger is where a search of a large set last ended: entry i of leaf k. It is only a guess, so it
// may lie anywhere. An owner goes through a busy register's packs in order to drop them, and
// each step of a search from the middle would be a cache miss, on every member.
type finger struct{ k, i int }

// searchNear is sort.Search in steps that grow from a guess.
func searchNear(n, guess int, reached func(int) bool) int {
	low, high := min(guess, n), min(guess, n)
	for step := 1; low > 0 && reached(low-1); step *= 2 {
		low, high = max(low-step, 0), low-1
	}
	for step := 1; high < n && !reached(high); step *= 2 {
		low, high = high+1, min(high+step, n)
	}
	return low + sort.Search(high-low, func(i int) bool { return reached(low + i) })
}

// seek returns where an ID is, or would go: entry i of leaf k.
func (leaves tree) seek(id Ballot, near *finger) (k, i int, found bool) {
	if len(leaves) == 0 {
		return 0, 0, false
	}
	k = len(leaves) - 1
	if last := leaves[k]; last[len(last)-1].id.Less(id) {
		return k, len(last), false // as for nearly every new part
	}
	k = searchNear(k, near.k, func(k int) bool { return id.Less(leaves[k+1][0].id) })
	if k != near.k {
		near.i = 0
	}
	l := leaves[k]
	i = searchNear(len(l), near.i, func(i int) bool { return !l[i].id.Less(id) })
	*near = finger{k, i}
	return k, i, i < len(l) && l[i].id == id
}

// ascend visits the entries from an ID upward, while visit returns true.
func (leaves tree) ascend(from Ballot, near *finger, visit func(*entry) bool) {
	for k, i, _ := leaves.seek(from, near); k < len(leaves); k, i = k+1, 0 {
		for l := leaves[k]; i < len(l); i++ {
			if !visit(&l[i]) {
				return
			}
		}
	}
}

func (leaves tree) descend(from Ballot, near *finger, visit func(*entry) bool) {
	if len(leaves) == 0 {
		return
	}
	k, end, found := leaves.seek(from, near)
	if found {
		end++
	}
	for ; k >= 0; k, end = k-1, leafEntries {
		for i := min(end, len(leaves[k])) - 1; i >= 0; i-- {
			if !visit(&leaves[k][i]) {
				return
			}
		}
	}
}

func (leaves tree) insert(t *Table, k, i int, e entry) tree {
	switch {
	case len(leaves) == 0:
		leaves = append(leaves, nil)
	case len(leaves[k]) == leafEntries:
		cut := leafEntries / 2
		if k == len(leaves)-1 && i == leafEntries {
			cut = i
		}
		leaves = slices.Insert(leaves, k+1, append(t.newLeaf(), leaves[k][cut:]...))
		leaves[k] = leaves[k][:cut]
		if i >= cut {
			k, i = k+1, i-cut
		}
	}
	leaves[k] = slices.Insert(leaves[k], i, e)
	return leaves
}

func (leaves tree) remove(t *Table, k, i int) tree {
	leaves[k] = slices.Delete(leaves[k], i, i+1)
	fitsWithNext := func(k int) bool {
		return k >= 0 && k+1 < len(leaves) && len(leaves[k])+len(leaves[k+1]) <= leafEntries/2
	}
	switch {
	case len(leaves[k]) == 0:
	case fitsWithNext(k - 1):
		leaves[k-1] = append(leaves[k-1], leaves[k]...)
	case fitsWithNext(k):
		leaves[k] = append(leaves[k], leaves[k+1]...)
		k++
	default:
		return leaves
	}
	t.spareLeaf(leaves[k])
	return slices.Delete(leaves, k, k+1)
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
