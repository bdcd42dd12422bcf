// Package table holds an acceptor's registers in memory: for each, one accepted
// ballot and one state, replaced in place. A state is a small head and a set of
// immutable parts, whose meaning is the owner's business. The package knows
// nothing of promises or quorums, and is not safe for concurrent use.
package table

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
)

// Position is a place in the order in which a slot's keys are visited. It
// depends on the key alone, so it means the same on every node and at any time.
type Position uint64

// End is the position after all keys.
const End Position = 1 << 32

// PositionOf returns the key's position.
func PositionOf(key []byte) Position { return Position(xxh3.Hash(key) >> 32) }

// Digest is a sum over the key and stamp of live registers.
type Digest struct{ Hi, Lo uint64 }

func (d *Digest) add(h xxh3.Uint128) { d.Hi, d.Lo = d.Hi+h.Hi, d.Lo+h.Lo }
func (d *Digest) sub(h xxh3.Uint128) { d.Hi, d.Lo = d.Hi-h.Hi, d.Lo-h.Lo }

// Table is what a node's slots share.
type Table struct {
	// BucketRecords is the size at which a slot's bucket splits.
	BucketRecords int
	// Totals over all slots. Bytes is roughly their size on disk.
	Records, Bytes, Receipts, ReceiptBytes int64

	scratch []byte
}

// Slot holds one slot's records.
type Slot struct {
	table   *Table
	buckets []bucket // in order, covering every position
	parts   map[string]*Parts
	digest  Digest
}

// NewSlot returns an empty slot that counts toward t's totals.
func (t *Table) NewSlot() Slot { return Slot{table: t, buckets: []bucket{{to: End}}} }

// Digest returns the digest of the whole slot.
func (s *Slot) Digest() Digest { return s.digest }

func (s *Slot) bucketAt(at Position) int {
	low, high := 0, len(s.buckets)-1
	for low < high {
		if mid := (low + high) / 2; s.buckets[mid].to <= at {
			low = mid + 1
		} else {
			high = mid
		}
	}
	return low
}

// Get returns the key's record.
func (s *Slot) Get(key []byte) Record {
	at := PositionOf(key)
	_, r := s.buckets[s.bucketAt(at)].find(at, key)
	return r
}

// Parts returns the parts of a record of this slot.
func (s *Slot) Parts(r Record) *Parts {
	if r == nil || r.sum() == 0 {
		return nil
	}
	return s.parts[string(r.Key())]
}

// Applies reports whether c's difference leads from what is held to c's state.
func (s *Slot) Applies(held Record, c *Change) bool {
	return c.Sum == 0 || s.Parts(held).sumAfter(c) == c.Sum
}

// Propose stores a state that the owner has just derived from the one held. It
// fills in c.Sum, and keeps the added parts' memory.
func (s *Slot) Propose(c *Change, when When) {
	at := PositionOf(c.Key)
	k := s.bucketAt(at)
	i, held := s.buckets[k].find(at, c.Key)
	c.Sum = 0
	if parts := s.Parts(held); !c.Removed && (parts != nil || len(c.Add) > 0) {
		c.Sum = s.changeParts(parts, c, false).sum
	}
	s.store(k, i, at, held, c, when)
}

// Put stores a state that came from a peer or the disk, copying all of it.
func (s *Slot) Put(c *Change, when When) {
	at := PositionOf(c.Key)
	k := s.bucketAt(at)
	i, held := s.buckets[k].find(at, c.Key)
	if c.Sum != 0 {
		s.changeParts(s.Parts(held), c, true).Cache = nil
	}
	s.store(k, i, at, held, c, when)
}

func (s *Slot) changeParts(parts *Parts, c *Change, borrowed bool) *Parts {
	if parts == nil {
		if s.parts == nil {
			s.parts = map[string]*Parts{}
		}
		parts = newParts()
		s.parts[string(c.Key)] = parts
	}
	before := parts.bytes
	for _, id := range c.Drop {
		parts.drop(id)
	}
	for _, part := range c.Add {
		if borrowed {
			part.Data = bytes.Clone(part.Data)
		}
		parts.add(part)
	}
	s.table.Bytes += int64(parts.bytes - before)
	return parts
}

// store replaces held, which is entry i of bucket k, or nil.
func (s *Slot) store(k, i int, at Position, held Record, c *Change, when When) {
	b, r := &s.buckets[k], held
	if c.Sum == 0 && (len(c.Add) > 0 || held != nil && held.sum() != 0) {
		s.table.Bytes -= int64(s.parts[string(c.Key)].Bytes())
		delete(s.parts, string(c.Key))
	}
	if held != nil {
		s.count(b, held, -1)
	}
	if size := roomFor(atKey + len(c.Key) + len(c.Head)); held == nil || held.size() < size {
		if held != nil {
			b.remove(i)
		}
		r = b.place(i, at, size, &s.table.scratch)
	}
	r.fill(c, when)
	s.count(b, r, 1)
	if len(b.index) > s.table.BucketRecords && b.to-b.from > 1 {
		middle := (b.from + b.to) / 2
		s.buckets = slices.Replace(s.buckets, k, k+1, s.gather(b.from, middle, b), s.gather(middle, b.to, b))
	}
}

// recordOverhead is about what a record takes on disk beside its key and head.
const recordOverhead = 16

// count adds a record to the totals and digests, or with sign -1 takes it out.
func (s *Slot) count(b *bucket, r Record, sign int64) {
	t := s.table
	t.Records += sign
	t.Bytes += sign * int64(r.used()-atKey+recordOverhead)
	t.Receipts += sign * int64(le.Uint32(r[atReceipts:]))
	t.ReceiptBytes += sign * int64(le.Uint32(r[atReceiptBytes:]))
	if !r.Live() {
		b.tombstones += int(sign)
	} else if h := r.digest(); sign > 0 {
		s.digest.add(h)
		b.digest.add(h)
	} else {
		s.digest.sub(h)
		b.digest.sub(h)
	}
}

func (s *Slot) gather(from, to Position, sources ...*bucket) bucket {
	b := bucket{from: from, to: to}
	for _, source := range sources {
		b.absorb(source, &s.table.scratch)
	}
	return b
}

// DropTombstones forgets the tombstones at or below floor, and gives back the
// memory that removals have left unused.
func (s *Slot) DropTombstones(floor Ballot) {
	for k := len(s.buckets) - 1; k >= 0; k-- {
		b := &s.buckets[k]
		if b.tombstones == 0 {
			continue
		}
		for i := len(b.index) - 1; i >= 0; i-- {
			if r := b.record(i); !r.Live() && !floor.Less(r.Ballot()) {
				s.count(b, r, -1)
				b.remove(i)
			}
		}
		if k+1 < len(s.buckets) && len(b.index)+len(s.buckets[k+1].index) <= s.table.BucketRecords/2 {
			next := &s.buckets[k+1]
			s.buckets = slices.Replace(s.buckets, k, k+2, s.gather(b.from, next.to, b, next))
		} else if b.unused > len(b.arena)/2 {
			b.repack(0, &s.table.scratch)
		}
	}
}

// Clear forgets every record.
func (s *Slot) Clear() {
	for k := range s.buckets {
		b := &s.buckets[k]
		for i := range b.index {
			s.table.Bytes -= int64(s.Parts(b.record(i)).Bytes())
			s.count(b, b.record(i), -1)
		}
	}
	*s = s.table.NewSlot()
}

// Whole reports whether every register has just the parts that its head names.
func (s *Slot) Whole() bool {
	for key, parts := range s.parts {
		if s.Get([]byte(key)).sum() != parts.sum {
			return false
		}
	}
	return true
}
