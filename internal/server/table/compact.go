package table

import "github.com/regrid/regrid/internal/prefetch"

// pass says how far a compaction has come: first at which position of which of Table.slots,
// then at which leaf of which annex. Both change between its steps, so it may miss a few
// cells, which then wait for the next.
type pass struct {
	underWay    bool
	slot        int
	position    Position
	annex, leaf int
	// looked and moved are the work of the present step, and allowed is its limit.
	looked, moved, allowed int
}

// The work of a step is counted in bytes copied.
const (
	// stepWork takes about half a millisecond.
	stepWork = 1 << 20
	lookWork = 16
	missWork = 512
)

// Compact takes a short step, or one of so many shares of it, toward giving back the memory that removals
// have left unused, and reports whether it should be called again soon. It costs next to nothing
// while little is unused. It moves records, sets of parts and their data, so no Record,
// Place, Parts or data of a part is valid after it.
func (t *Table) Compact(shares int) (more bool) {
	t.arena.Reclaim()
	p := &t.pass
	if !p.underWay && !t.arena.BeginCompaction() {
		return false
	}
	p.underWay, p.looked, p.moved = true, 0, 0
	p.allowed = stepWork / shares
	for ; p.slot < len(t.slots) || p.annex < len(t.annexes); p.looked += missWork {
		switch {
		case p.looked+p.moved >= p.allowed:
			return true
		case p.slot < len(t.slots):
			t.compactSlot(t.slots[p.slot])
		default:
			t.compactAnnex(t.annexes[p.annex])
		}
	}
	if t.arena.EndCompaction() {
		*p = pass{}
	}
	return true
}

// compactSlot takes the slot's next bucket, or last its draft.
func (t *Table) compactSlot(s *Slot) {
	p := &t.pass
	if p.position < End {
		b := &s.buckets[s.bucketAt(p.position)]
		t.moveBucket(b)
		if s.partSets == 0 || t.moveSets(b) {
			p.position = b.end()
		}
	} else if s.draft == nil || t.moveSet(&s.draft.place) {
		p.slot, p.position = p.slot+1, 0
	}
}

func (t *Table) compactAnnex(a *annex) {
	if p := &t.pass; a == nil || p.leaf >= len(a.tree) {
		p.annex, p.leaf = p.annex+1, 0
	} else if t.moveLeaf(a.tree[p.leaf], a) {
		p.leaf++
	}
}

func (t *Table) moveBucket(b *bucket) {
	if b.count == 0 {
		return
	}
	a := &t.arena
	if a.Leaving(b.ref) {
		b.place(a, a.Move(b.ref))
	}
	var ahead prefetch.List
	links := b.links()
	for _, l := range links {
		if l != gap && a.Leaving(l.ref()) {
			fetchStart(&ahead, t.record(l))
		}
	}
	ahead.Fetch()
	for i, l := range links {
		if l != gap && a.Leaving(l.ref()) {
			t.pass.moved += missWork + len(t.record(l))
			links[i] = linkTo(l.position(), a.Move(l.ref()))
		}
	}
	t.pass.looked += len(links) * lookWork
}

// moveSets moves the sets of a bucket's records. Like moveSet and moveLeaf it reports
// false if the step has moved enough, and must then be called again.
func (t *Table) moveSets(b *bucket) (done bool) {
	links := t.linksOf(b)
	t.fetch(links)
	t.fetchSets(links)
	for _, l := range links {
		t.pass.looked += missWork
		if r := t.record(l); r.hasParts() {
			place := r.partsPlace()
			done := t.moveSet(&place)
			r.setPartsPlace(place)
			if !done {
				return false
			}
		}
	}
	return true
}

func (t *Table) moveSet(place *uint32) (done bool) {
	if p := t.partsAt(*place); t.arena.Leaving(refOf(*place)) {
		moved := t.placeParts(*p, p.own(), int(p.room))
		t.pass.moved += missWork + int(p.count)*entryBytes
		t.arena.Free(refOf(*place))
		*place = moved
	}
	return t.moveLeaf(t.partsAt(*place).own(), nil)
}

// moveLeaf moves parts' data. The annex is that of a tree's leaf, and otherwise nil.
func (t *Table) moveLeaf(l leaf, of *annex) (done bool) {
	for i := range l {
		e := &l[i]
		if !t.arena.Leaving(e.cell) {
			continue
		}
		if t.pass.moved >= t.pass.allowed {
			return false
		}
		shared := of.sharing(*e)
		e.cell = t.arena.Move(e.cell)
		if shared != nil {
			shared.cell = e.cell
		}
		t.pass.moved += missWork + int(e.size)
	}
	t.pass.looked += len(l) * lookWork
	return true
}
