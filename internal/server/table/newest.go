package table

import "math"

// This file finds a large slot's latest changes without a look at all of its records. Each bucket notes the highest ballot that it has taken.

// rank is a ballot in eight bytes. It never falls as ballots rise, though very high ones share a rank.
type rank uint64

func rankOf(b Ballot) rank {
	const bits = 40
	if b.Epoch >= 1<<(64-bits) {
		return math.MaxUint64
	}
	return rank(b.Epoch)<<bits | rank(min(b.Seq, 1<<bits-1))
}

// Above yields the records with a higher ballot than the given one, tombstones included.
func (s *Slot) Above(since Ballot) func(yield func(Record) bool) {
	least := rankOf(Ballot{since.Epoch, since.Seq + 1})
	return func(yield func(Record) bool) {
		more := true
		for k := 0; more && k < len(s.buckets); k++ {
			if b := &s.buckets[k]; b.newest >= least {
				s.Walk(b.start(), b.end(), func(r Record) bool {
					more = more && (!since.Less(r.Ballot()) || yield(r))
					return more
				})
			}
		}
	}
}
