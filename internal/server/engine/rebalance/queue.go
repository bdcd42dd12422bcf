package rebalance

import (
	"math/bits"

	"github.com/regrid/regrid/internal/keyslot"
)

// slotQueue is a set of slots that take turns in the order of their numbers.
type slotQueue struct {
	words       [keyslot.Count / 64]uint64
	count, hand int
}

func (q *slotQueue) add(id uint16) {
	if word, bit := &q.words[id/64], uint64(1)<<(id%64); *word&bit == 0 {
		*word |= bit
		q.count++
	}
}

// take removes the next slot, of which there must be one.
func (q *slotQueue) take() uint16 {
	for q.words[q.hand/64]>>(q.hand%64) == 0 {
		q.hand = (q.hand/64 + 1) * 64 % keyslot.Count
	}
	id := q.hand + bits.TrailingZeros64(q.words[q.hand/64]>>(q.hand%64))
	q.words[id/64] &^= 1 << (id % 64)
	q.count, q.hand = q.count-1, (id+1)%keyslot.Count
	return uint16(id)
}
