package table

import "github.com/zeebo/xxh3"

// Walk visits the records at positions from <= p < to in order, tombstones
// included. Once visit has returned false it stops at the next new position,
// and returns that; otherwise it returns to. Visit must not change the slot.
func (s *Slot) Walk(from, to Position, visit func(Record) bool) Position {
	more, last := true, from
	for k := s.bucketAt(from); k < len(s.buckets) && s.buckets[k].from < to; k++ {
		b := &s.buckets[k]
		for i := b.seek(max(from, b.from)); i < len(b.index); i++ {
			at := entryHash(b.index[i])
			if at >= to || !more && at != last {
				return min(at, to)
			}
			more, last = visit(b.record(i)) && more, at
		}
	}
	return to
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
		ranges[k] = Range{s.buckets[k].to, s.buckets[k].digest}
	}
	return ranges
}

// DigestOf returns the digest of the live records at from <= p < to.
func (s *Slot) DigestOf(from, to Position) (d Digest) {
	for k := s.bucketAt(from); k < len(s.buckets) && s.buckets[k].from < to; k++ {
		b := &s.buckets[k]
		if from <= b.from && b.to <= to {
			d.add(xxh3.Uint128(b.digest))
			continue
		}
		s.Walk(max(from, b.from), min(to, b.to), func(r Record) bool {
			if r.Live() {
				d.add(r.digest())
			}
			return true
		})
	}
	return d
}
