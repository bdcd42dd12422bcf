package table

import "github.com/regrid/regrid/internal/server/table/arena"

// Merge takes over all the slots of another table, and leaves that empty. No record is copied.
// It lets several processors load one table, so neither may have assembled a value yet.
func (t *Table) Merge(other *Table, slots []*Slot) {
	for t.pass.underWay {
		t.Compact()
	}
	t.Records, t.Bytes = t.Records+other.Records, t.Bytes+other.Bytes
	t.Receipts, t.ReceiptBytes = t.Receipts+other.Receipts, t.ReceiptBytes+other.ReceiptBytes
	t.onHeap += other.onHeap
	by := shift{t.arena.Merge(&other.arena), uint32(len(t.annexes))}
	for _, a := range other.annexes {
		for i := 0; a != nil && i < len(a.tree); i++ {
			by.moveLeaf(a.tree[i])
		}
	}
	t.annexes = append(t.annexes, other.annexes...)
	for _, vacant := range other.vacantAnnexes {
		t.vacantAnnexes = append(t.vacantAnnexes, vacant+by.annex)
	}
	for _, s := range slots {
		s.table = t
	}
	for _, s := range other.slots {
		s.table, s.listedAt = t, 0
		t.enlist(s)
		by.moveSlot(s)
	}
	*other = Table{BucketRecords: other.BucketRecords, CacheBytes: other.CacheBytes}
}

// shift is what a merge adds to the other table's references.
type shift struct {
	cell  arena.Ref
	annex uint32
}

func (by shift) moveSlot(s *Slot) {
	for k := range s.buckets {
		by.moveBucket(&s.buckets[k])
		if s.partSets > 0 {
			by.moveSets(s.table, &s.buckets[k])
		}
	}
	if s.draft != nil {
		s.draft.place = by.moveSet(s.table, s.draft.place)
	}
}

func (by shift) moveBucket(b *bucket) {
	if b.count == 0 {
		return
	}
	b.ref += by.cell
	links := b.links()
	for i, l := range links {
		links[i] = l + link(by.cell)*link(l.before(gap))
	}
}

// moveSets cannot use Walk, which would follow the places before they have been shifted.
func (by shift) moveSets(t *Table, b *bucket) {
	links := t.linksOf(b)
	t.fetch(links)
	for _, l := range links {
		if r := t.record(l); r.hasParts() {
			r.setPartsPlace(by.moveSet(t, r.partsPlace()))
		}
	}
}

// moveSet returns the set's new place.
func (by shift) moveSet(to *Table, place uint32) uint32 {
	place = placeOf(refOf(place) + by.cell)
	p := to.partsAt(place)
	p.table = to
	if p.annex != 0 {
		p.annex += by.annex
	}
	by.moveLeaf(p.own())
	return place
}

func (by shift) moveLeaf(l leaf) {
	for i := range l {
		l[i].cell += by.cell
	}
}
