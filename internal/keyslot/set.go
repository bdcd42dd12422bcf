package keyslot

import "math/bits"

// Set has a bit for each slot. The zero value is empty.
type Set struct {
	count int
	words [Count / 64]uint64
}

// Len counts the slots.
func (s *Set) Len() int { return s.count }

// Has reports whether a slot is in the set.
func (s *Set) Has(slot uint16) bool { return s.words[slot/64]>>(slot%64)&1 != 0 }

// Add puts a slot in the set.
func (s *Set) Add(slot uint16) {
	if !s.Has(slot) {
		s.words[slot/64] |= 1 << (slot % 64)
		s.count++
	}
}

// Remove takes a slot out of the set.
func (s *Set) Remove(slot uint16) {
	if s.Has(slot) {
		s.words[slot/64] &^= 1 << (slot % 64)
		s.count--
	}
}

// AddAll puts every slot of other in the set.
func (s *Set) AddAll(other *Set) {
	for i, word := range &other.words {
		s.count += bits.OnesCount64(word &^ s.words[i])
		s.words[i] |= word
	}
}

// RemoveAll takes every slot of other out of the set.
func (s *Set) RemoveAll(other *Set) {
	for i, word := range &other.words {
		s.count -= bits.OnesCount64(word & s.words[i])
		s.words[i] &^= word
	}
}

// Next returns the lowest slot in the set that is at least from, or else Count.
func (s *Set) Next(from int) int {
	for ; from < Count; from = (from/64 + 1) * 64 {
		if rest := s.words[from/64] >> (from % 64); rest != 0 {
			return from + bits.TrailingZeros64(rest)
		}
	}
	return Count
}

// All yields the slots in rising order.
func (s *Set) All(yield func(slot uint16) bool) {
	for slot := s.Next(0); slot < Count && yield(uint16(slot)); {
		slot = s.Next(slot + 1)
	}
}
