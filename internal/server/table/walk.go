package table

import "github.com/regrid/regrid/internal/prefetch"

// A walk takes firstStride entries of the index, and then strideGrowth more each time, up to walkStride. Most end after
// a few records, since the carry and the tidier go on a little in each step, and all that they fetch beyond is wasted.
const firstStride, strideGrowth, walkStride = 8, 4, 48

// Walk visits the records at positions from <= p < to in order, tombstones
// included. Once visit has returned false it stops at the next new position,
// and returns that; otherwise it returns to. Visit must not change the slot.
func (s *Slot) Walk(from, to Position, visit func(Record) bool) Position {
	if from >= min(to, End) {
		return to
	}
	var room [2][walkStride]link
	t, more, last, longest := s.table, true, from, firstStride
	for k := s.bucketAt(from); k < len(s.buckets) && s.buckets[k].start() < to; k++ {
		b := &s.buckets[k]
		rest := b.links()
		if to < b.end() { // or records beyond would be fetched
			rest = rest[:b.seek(to)]
		}
		rest = rest[b.seek(max(from, b.start())):]
		// Each stride's records are fetched while those of the one before are visited.
		var fetched []link
		for turn := 0; len(rest)+len(fetched) > 0; turn++ {
			ready, stride := fetched, min(len(rest), longest)
			longest = min(longest+strideGrowth, walkStride)
			fetched, rest = squeeze(room[turn%2][:], rest[:stride]), rest[stride:]
			t.fetch(fetched)
			if s.partSets > 0 {
				t.fetchSets(ready)
			}
			for _, l := range ready {
				at := l.position()
				if at >= to || !more && at != last {
					return min(at, to)
				}
				more, last = visit(t.record(l)) && more, at
			}
		}
	}
	return to
}

// fetchedBytes is as much of a record as is fetched ahead. The processor sees for
// itself that the rest of a longer one is wanted.
const fetchedBytes = 384

func (t *Table) fetch(links []link) {
	var ahead prefetch.List
	for _, l := range links {
		fetchStart(&ahead, t.record(l))
	}
	ahead.Fetch()
}

func fetchStart(ahead *prefetch.List, cell []byte) {
	prefetch.AddSlice(ahead, cell[:min(len(cell), fetchedBytes)])
}

// fetchSets should come some time after fetch.
func (t *Table) fetchSets(links []link) {
	var ahead prefetch.List
	for _, l := range links {
		t.fetchSet(&ahead, t.record(l))
	}
	ahead.Fetch()
}

func (t *Table) fetchSet(ahead *prefetch.List, r Record) {
	if place := r.partsPlace(); place != 0 {
		cell := t.arena.Cell(refOf(place))
		prefetch.AddSlice(ahead, cell[:min(len(cell), 2*fetchedBytes)])
	}
}

// Range is the digest of the live records from the end of the previous range
// up to To.
type Range struct {
	To     Position
	Digest Digest
}

// Ranges describes the slot by its buckets, so that two nodes can find where a
// large slot differs without listing it.
func (s *Slot) Ranges() []Range {
	ranges := make([]Range, len(s.buckets))
	for k := range s.buckets {
		ranges[k] = Range{s.buckets[k].end(), s.buckets[k].digest}
	}
	return ranges
}

// DigestOf returns the digest of the live records at from <= p < to.
func (s *Slot) DigestOf(from, to Position) (d Digest) {
	if from >= min(to, End) {
		return d
	}
	for k := s.bucketAt(from); k < len(s.buckets) && s.buckets[k].start() < to; k++ {
		b := &s.buckets[k]
		if from <= b.start() && b.end() <= to {
			d = d.plus(b.digest)
			continue
		}
		s.Walk(max(from, b.start()), min(to, b.end()), func(r Record) bool {
			d = d.plus(r.digest())
			return true
		})
	}
	return d
}
