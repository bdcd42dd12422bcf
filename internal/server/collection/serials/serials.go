// Package serials finds, for a member of a collection, the serial numbers under which it may be stored.
package serials

import (
	"hash/maphash"
	"iter"
	"math/bits"
)

// Hash stands for a member. It is secret, so that no client can choose members that collide.
type Hash uint64

var seed = maphash.MakeSeed()

// HashOf returns a member's, which holds within this process.
func HashOf(member []byte) Hash { return Hash(maphash.Bytes(seed, member)) }

// segmentBits divides an index, so that growth moves only a small part of it at a time.
const segmentBits = 6

// Index pairs hashes with serial numbers, which are never zero.
type Index struct {
	segments [1 << segmentBits]segment
	count    int
}

// segment is a hash table with linear probing. Its size is a power of two, and it is never over three quarters full.
type segment struct {
	entries []entry
	count   int
}

// entry has the low half of a hash. It is free if it is zero.
type entry struct{ hash, serial uint32 }

// leastEntries fill a cache line.
const leastEntries = 8

// New returns an index of about so many pairs. It sorts them by segment first, since one of those fits in the processor's cache.
func New(expected int, pairs iter.Seq2[Hash, uint32]) *Index {
	x, usual := new(Index), expected>>segmentBits
	for i := range x.segments {
		x.segments[i].entries = make([]entry, 0, usual+usual/16)
	}
	for h, serial := range pairs {
		s := x.segmentOf(h)
		s.entries = append(s.entries, entry{uint32(h), serial})
	}
	for i := range x.segments {
		s := &x.segments[i]
		s.count, x.count = len(s.entries), x.count+len(s.entries)
		s.resize(s.count*4/3 + 1)
	}
	return x
}

// Bytes returns about the memory that an index takes. It may be nil. The sizes of the segments would make that depend on the secret.
func (x *Index) Bytes() int64 {
	const empty, each = 6 << 10, 16
	if x == nil {
		return 0
	}
	return empty + each*int64(x.count)
}

func (x *Index) segmentOf(h Hash) *segment { return &x.segments[h>>(64-segmentBits)] }

// Find calls try with each serial number that may be a member's, until that returns true. It reports whether it did.
func (x *Index) Find(h Hash, try func(serial uint32) bool) bool {
	s := x.segmentOf(h)
	for i := s.wrap(uint32(h)); s.entries[i].serial != 0; i = s.wrap(i + 1) {
		if s.entries[i].hash == uint32(h) && try(s.entries[i].serial) {
			return true
		}
	}
	return false
}

// Add takes a serial number that the index does not have.
func (x *Index) Add(h Hash, serial uint32) {
	s := x.segmentOf(h)
	if s.count++; 4*s.count > 3*len(s.entries) {
		s.resize(2 * len(s.entries))
	}
	s.place(entry{uint32(h), serial})
	x.count++
}

// Remove takes out a pair that has been added.
func (x *Index) Remove(h Hash, serial uint32) {
	s := x.segmentOf(h)
	gap := s.wrap(uint32(h))
	for ; s.entries[gap].serial != serial; gap = s.wrap(gap + 1) {
		if s.entries[gap].serial == 0 {
			panic("serials: a pair is removed that the index does not have")
		}
	}
	// A search ends at a free entry, so each that lies beyond the gap from its first choice moves into it.
	for i := s.wrap(gap + 1); s.entries[i].serial != 0; i = s.wrap(i + 1) {
		if s.wrap(i-s.entries[i].hash) >= s.wrap(i-gap) {
			s.entries[gap], gap = s.entries[i], i
		}
	}
	s.entries[gap] = entry{}
	if s.count, x.count = s.count-1, x.count-1; 8*s.count < len(s.entries) && len(s.entries) > leastEntries {
		s.resize(len(s.entries) / 2)
	}
}

func (s *segment) wrap(i uint32) uint32 { return i & uint32(len(s.entries)-1) }

func (s *segment) place(e entry) {
	i := s.wrap(e.hash)
	for s.entries[i].serial != 0 {
		i = s.wrap(i + 1)
	}
	s.entries[i] = e
}

func (s *segment) resize(least int) {
	old := s.entries
	s.entries = make([]entry, 1<<bits.Len(uint(max(least, leastEntries)-1)))
	for _, e := range old {
		if e.serial != 0 {
			s.place(e)
		}
	}
}
