package watch

import (
	"maps"
	"slices"
)

// This file has watches and trackers heed the leases to which keys are bound.

// boundWatches counts a slot's watches on bound keys, by the lease's key and then their own.
type boundWatches map[string]map[string]int

func (b *boundWatches) add(w *watch) {
	if *b == nil {
		*b = boundWatches{}
	}
	if (*b)[w.lease] == nil {
		(*b)[w.lease] = map[string]int{}
	}
	(*b)[w.lease][string(w.Key)]++
}

func (b boundWatches) remove(w *watch) {
	keys := b[w.lease]
	if keys[string(w.Key)]--; keys[string(w.Key)] == 0 {
		delete(keys, string(w.Key))
	}
	if len(keys) == 0 {
		delete(b, w.lease)
	}
}

// LeaseEnded follows the proposal of a lease's end, which has ended its keys too.
func (k *Keeper) LeaseEnded(s *Slot, lease []byte) {
	if s.tracking != nil {
		k.ringBound(s, lease)
	}
	if keys := s.boundWatches[string(lease[1:])]; keys != nil {
		for _, key := range slices.Sorted(maps.Keys(keys)) { // in an order that can be replayed
			k.wakeWhere(s, key, timeToHold, always)
		}
	}
}
