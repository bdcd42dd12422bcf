package persist

import (
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/wire"
)

// Sorter puts records in the order of their stripes, which are runs of 1 << StripeBits slots. Those of
// one stripe keep their order, and notes go with slot 0. It keeps its memory from one use to the next.
type Sorter struct {
	StripeBits uint8
	// Slots is how many there are. Only a simulation has fewer than all.
	Slots int

	sorted []byte
	// bounds has where each stripe begins in sorted, and last where they end.
	bounds []int
	found  []found
}

// found is a record's size and stripe.
type found struct{ size, stripe uint32 }

// Sort copies records to a buffer that is no shorter. An error means that they are damaged.
func (s *Sorter) Sort(into, records []byte) error {
	if s.bounds == nil {
		s.bounds = make([]int, (s.Slots-1)>>s.StripeBits+3)
	}
	// The sizes are counted two places on, and the copying moves each start from one place on to its own.
	counts, next := s.bounds[2:], s.bounds[1:]
	clear(s.bounds)
	var record paxos.Record
	r, all := wire.NewReader(records), s.found[:0]
	for left := r.Len(); left > 0; left = r.Len() {
		stripe := record.Skip(&r) >> s.StripeBits
		all = append(all, found{uint32(left - r.Len()), uint32(stripe)})
		counts[stripe] += left - r.Len()
	}
	for i := range counts {
		counts[i] += next[i]
	}
	for _, f := range all {
		next[f.stripe] += copy(into[next[f.stripe]:], records[:f.size])
		records = records[f.size:]
		prefetch.Line(&into[min(next[f.stripe]+128, len(into)-1)]) // The processor cannot follow so many runs by itself.
	}
	s.sorted, s.found = into, all
	return r.Err()
}

// Stripe returns the records of the stripe that has a slot.
func (s *Sorter) Stripe(slot uint16) []byte {
	stripe := slot >> s.StripeBits
	return s.sorted[s.bounds[stripe]:s.bounds[stripe+1]]
}
