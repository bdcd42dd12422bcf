package table

// pass says how far a compaction has come: in which of Table.slots, and there first
// at which position, then at which leaf of which set of parts. Slots change between
// its steps, so it may miss a few cells, which then wait for the next.
type pass struct {
	underWay  bool
	slot      int
	position  Position
	set, leaf int
}

// The work of a step is counted in bytes copied.
const (
	// stepWork takes about a quarter of a millisecond.
	stepWork = 1 << 20
	lookWork = 16
	missWork = 512
)

// Compact takes a short step toward giving back the memory that removals have left
// unused, and reports whether it should be called again soon. It costs next to nothing
// while little is unused. It moves records and parts' data, so no Record, Place or
// data of a part is valid after it.
func (t *Table) Compact() (more bool) {
	p := &t.pass
	if !p.underWay && !t.arena.BeginCompaction() {
		return false
	}
	p.underWay = true
	for work := 0; p.slot < len(t.slots); work += missWork {
		if work >= stepWork {
			return true
		}
		switch s := t.slots[p.slot]; {
		case p.position < End:
			b := &s.buckets[s.bucketAt(p.position)]
			work += t.moveBucket(b)
			p.position = b.end()
		case p.set >= len(s.parts):
			*p = pass{underWay: true, slot: p.slot + 1}
		case s.parts[p.set] == nil || p.leaf >= len(s.parts[p.set].leaves):
			p.set, p.leaf = p.set+1, 0
		default:
			moved, done := s.parts[p.set].moveLeaf(p.leaf, stepWork-work)
			work += moved
			if done {
				p.leaf++
			}
		}
	}
	if t.arena.EndCompaction() {
		*p = pass{}
	}
	return true
}

func (t *Table) moveBucket(b *bucket) (work int) {
	if b.count == 0 {
		return 0
	}
	a := &t.arena
	if a.Leaving(b.ref) {
		b.place(a, a.Move(b.ref))
	}
	links := b.links()
	for _, l := range links {
		if l != gap && a.Leaving(l.ref()) {
			t.record(l).fetch()
		}
	}
	for i, l := range links {
		if l != gap && a.Leaving(l.ref()) {
			work += missWork + len(t.record(l))
			links[i] = linkTo(l.position(), a.Move(l.ref()))
		}
	}
	return work + len(links)*lookWork
}

// moveLeaf stops early once it has done the allowed work.
func (p *Parts) moveLeaf(k, allowed int) (work int, done bool) {
	a := &p.table.arena
	for i := range p.leaves[k] {
		e := &p.leaves[k][i]
		if !a.Leaving(e.cell) {
			continue
		}
		if work > allowed {
			return work, false
		}
		shared := p.twin.sharing(*e)
		e.cell = a.Move(e.cell)
		if shared != nil {
			shared.cell = e.cell
		}
		work += missWork + int(e.size)
	}
	return work + len(p.leaves[k])*lookWork, true
}
