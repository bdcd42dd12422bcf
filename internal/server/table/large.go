package table

import (
	"math"
	"slices"
	"sort"

	"github.com/regrid/regrid/internal/prefetch"
)

// This file is for sets of very many parts, as a large collection has. Nothing that is done often may go through all of them.

// LeafKind is the first byte of the parts that hold a collection's members.
const LeafKind = 16

// LastID is no lower than that of any part.
var LastID = Ballot{math.MaxUint32, math.MaxUint64}

// AscendOthers is Ascend without such leaves.
func (p *Parts) AscendOthers(from Ballot, visit func(Part) bool) {
	if others := p.others(); others != nil {
		others.tree.ascend(from, &others.near, func(e *entry) bool { return visit(p.fetched(p.current(e.id))) })
		return
	}
	p.leaves(new([1]leaf)).ascend(from, p.finger(new(finger)), func(e *entry) bool { return e.isLeaf() || visit(p.fetched(*e)) })
}

// DescendOthers visits those from the given ID downward, while visit returns true.
func (p *Parts) DescendOthers(from Ballot, visit func(Part) bool) {
	if others := p.others(); others != nil {
		others.tree.descend(from, &others.near, func(e *entry) bool { return visit(p.part(p.current(e.id))) })
		return
	}
	p.leaves(new([1]leaf)).descend(from, p.finger(new(finger)), func(e *entry) bool { return e.isLeaf() || visit(p.part(*e)) })
}

func (p *Parts) current(id Ballot) entry {
	e, _ := p.find(id)
	return e
}

// others lists by their IDs the parts of a large set that are no leaves.
type others struct {
	tree tree
	near finger
}

// others returns that list, which it makes when it is first needed, or nil if the set does without.
func (p *Parts) others() *others {
	if p == nil || p.large() == nil || !p.large().hasLeaves {
		return nil
	}
	a := p.large()
	if a.others == nil {
		a.others = new(others)
		a.tree.ascend(Ballot{}, &a.near, func(e *entry) bool {
			a.others.add(p.table, e)
			return true
		})
	}
	return a.others
}

// add and drop follow those changes of the set. The list may be nil.
func (o *others) add(t *Table, e *entry) {
	if o != nil && !e.isLeaf() {
		k, i, _ := o.tree.seek(e.id, &o.near)
		o.tree = o.tree.insert(t, k, i, entry{id: e.id})
	}
}

func (o *others) drop(t *Table, e *entry) {
	if o != nil && !e.isLeaf() {
		k, i, _ := o.tree.seek(e.id, &o.near)
		o.tree = o.tree.remove(t, k, i)
	}
}

// LeafIDs returns those of the leaves, in order.
func (p *Parts) LeafIDs() []Ballot {
	ids := make([]Ballot, 0, p.Len())
	p.leaves(new([1]leaf)).ascend(Ballot{}, new(finger), func(e *entry) bool {
		if e.isLeaf() {
			ids = append(ids, e.id)
		}
		return true
	})
	return ids
}

// Glance visits all parts in order, for a visitor that reads only the start of each.
func (p *Parts) Glance(visit func(Part)) {
	for _, l := range p.leaves(new([1]leaf)) {
		for _, e := range l {
			data := p.part(e).Data
			prefetch.Slice(data[:min(len(data), 16)])
		}
		for _, e := range l {
			visit(p.part(e))
		}
	}
}

// aim moves the finger to about where an ID is. A collection's changes fall anywhere, and each step
// of a search through the runs themselves would be a cache miss.
func (a *annex) aim(id Ballot) {
	k := sort.Search(len(a.starts)-1, func(k int) bool { return id.Less(a.starts[k+1]) })
	if k == a.near.k {
		return
	}
	a.near = finger{k: k}
	if first := a.starts[k]; k+1 < len(a.starts) && first.Epoch == a.starts[k+1].Epoch && first.Less(id) {
		l := a.tree[k]
		a.near.i = int(float64(len(l)) * float64(id.Seq-first.Seq) / float64(a.starts[k+1].Seq-first.Seq))
		prefetch.Value(&l[0])
		prefetch.Value(&a.tree[k+1][0])
		prefetch.Slice(l[max(a.near.i-8, 0):min(a.near.i+8, len(l))])
	}
}

// noteStarts follows a change of run k, which may have added a run or removed one.
func (a *annex) noteStarts(k int) {
	from, to := max(k-1, 0), min(k+2, len(a.tree))
	switch {
	case !a.hasLeaves || len(a.tree) <= notedFrom:
		a.starts, to = nil, 0
	case a.starts == nil:
		a.starts, from, to = make([]Ballot, len(a.tree)), 0, len(a.tree)
	case len(a.starts) < len(a.tree):
		a.starts = slices.Insert(a.starts, k, Ballot{})
	case len(a.starts) > len(a.tree):
		a.starts = slices.Delete(a.starts, k, k+1)
	default:
		return
	}
	for i := from; i < to; i++ {
		a.starts[i] = a.tree[i][0].id
	}
}

// A collection of over notedFrom runs of parts remembers its last notedDrops. A copy that has missed
// a few changes can then be told what to drop, which is far less than what to keep.
const notedFrom, notedDrops, notedDropBytes = 8, 2048, 16

func (a *annex) noteDrop(t *Table, id Ballot) {
	switch {
	case a.drops.Len() == notedDrops:
		a.drops.Pop()
	case !a.hasLeaves || len(a.tree) <= notedFrom:
		return
	default:
		t.onHeap += notedDropBytes
	}
	a.drops.Push(id)
}

// AppendRecentDrops appends, in order, some IDs of parts that the set had until lately.
func (p *Parts) AppendRecentDrops(ids []Ballot) []Ballot {
	if p == nil || p.large() == nil {
		return ids
	}
	for i := range p.large().drops.Len() {
		ids = append(ids, *p.large().drops.Nth(i))
	}
	slices.SortFunc(ids, Ballot.Compare)
	return slices.Compact(ids)
}
