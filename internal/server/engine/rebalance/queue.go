package rebalance

import "github.com/regrid/regrid/internal/keyslot"

// slotQueue is a set of slots that take turns in the order of their numbers.
type slotQueue struct {
	keyslot.Set
	hand int
}

// take removes the next slot, of which there must be one.
func (q *slotQueue) take() uint16 {
	id := q.Next(q.hand)
	if id == keyslot.Count {
		id = q.Next(0)
	}
	q.Remove(uint16(id))
	q.hand = id + 1
	return uint16(id)
}
