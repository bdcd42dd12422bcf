package table

import (
	"slices"

	"github.com/regrid/regrid/internal/prefetch"
)

// This file forgets tombstones. A slot lists where they are, so that this costs the same
// however many live records lie beside them.

func (s *Slot) setGraves(graves []uint32) {
	s.table.onHeap += 4 * int64(cap(graves)-cap(s.graves))
	s.graves = graves
}

// DropTombstones forgets the tombstones at or below floor.
func (s *Slot) DropTombstones(floor Ballot) { s.DropSomeTombstones(floor, len(s.graves)) }

// Graves counts the places that may have a tombstone.
func (s *Slot) Graves() int { return len(s.graves) }

// DropSomeTombstones is DropTombstones for so many of those places. Further calls take the others in turn.
func (s *Slot) DropSomeTombstones(floor Ballot, count int) {
	if count = min(count, len(s.graves)); count == 0 {
		return
	}
	defer s.reweigh(s.table.Bytes)
	var left []uint32
	if count < len(s.graves) {
		left = s.graves[count:]
	}
	for graves := range slices.Chunk(s.graves[:count], warmGroup) {
		s.fetchAt(graves)
		for _, at := range graves {
			if s.dropAt(Position(at), floor) {
				left = append(left, at)
			}
		}
	}
	s.setGraves(left)
	s.tighten()
}

// fetchAt lets the cache misses for some positions overlap.
func (s *Slot) fetchAt(positions []uint32) {
	for _, at := range positions {
		b := &s.buckets[s.bucketAt(Position(at))]
		prefetch.Value((*[window]link)(b.links()[b.home(Position(at)):]))
	}
	for _, at := range positions {
		b := &s.buckets[s.bucketAt(Position(at))]
		if l := b.links()[b.seek(Position(at))]; l != gap {
			prefetch.Line(&s.table.record(l)[0])
		}
	}
}

// dropAt forgets the tombstones of one position, and reports whether one is left there.
func (s *Slot) dropAt(at Position, floor Ballot) (left bool) {
	t, b := s.table, &s.buckets[s.bucketAt(at)]
	for i := b.seek(at); b.count > 0 && b.links()[i] != gap && b.links()[i].position() == at; {
		l := b.links()[i]
		if r := t.record(l); r.Live() || floor.Less(r.Ballot()) {
			left, i = left || !r.Live(), i+1
			continue
		}
		t.discount(t.record(l))
		t.arena.Free(l.ref())
		b.remove(&t.arena, i)
	}
	return left
}

// tighten gives back the room of an index that has lost many links.
func (s *Slot) tighten() {
	t, kept := s.table, 0
	for k := range s.buckets {
		b := &s.buckets[k]
		if b.sparse() {
			b.rebuild(&t.arena, t.linksOf(b))
		}
		if kept < k {
			s.buckets[kept] = *b
		}
		for kept > 0 && t.join(&s.buckets[kept-1], &s.buckets[kept]) {
			kept--
		}
		kept++
	}
	if kept < len(s.buckets) {
		s.buckets = slices.Clone(s.buckets[:kept])
	}
}

// join makes b cover the next bucket's range too, if the two are the halves of one
// split and now hold little.
func (t *Table) join(b, next *bucket) bool {
	width := b.end() - b.start()
	if int(b.count+next.count) > t.BucketRecords/2 || next.end()-next.start() != width || b.start()&width != 0 {
		return false
	}
	all := t.linksOf(b, next)
	next.free(&t.arena)
	b.last, b.digest, b.newest = next.last, b.digest.plus(next.digest), max(b.newest, next.newest)
	b.rebuild(&t.arena, all)
	return true
}
