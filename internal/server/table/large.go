package table

import (
	"math"
	"slices"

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
