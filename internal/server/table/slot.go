// Package table holds an acceptor's registers in memory: for each, one accepted
// ballot and one state, replaced in place. A state is a small head and a set of
// immutable parts, whose meaning is the owner's business. The package knows
// nothing of promises or quorums, and is not safe for concurrent use.
package table

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// Position is a place in the order in which a slot's keys are visited. It
// depends on the key alone, so it means the same on every node and at any time.
type Position uint64

// End is the position after all keys.
const End Position = 1 << 32

// Hash is a key's hash, the same on every node.
type Hash uint64

// HashOf returns the key's hash.
func HashOf(key []byte) Hash { return Hash(xxh3.Hash(key)) }

// Position returns the position of a key with this hash.
func (h Hash) Position() Position { return Position(h >> 32) }

// PositionOf returns the key's position.
func PositionOf(key []byte) Position { return HashOf(key).Position() }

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

	shelf *shelf

	// The rest is scratch space.
	scratch     []byte
	warmBuckets []*bucket
	warmRecords []Record
	seen        uint64
}

// Slot holds one slot's records.
type Slot struct {
	table   *Table
	buckets []bucket // in order, covering every position
	digest  Digest
	draft   *Draft
	// parts is referred to by place, since records hold no pointers.
	parts       []*Parts
	vacantParts []uint32
	// shelf is that of the table which made the slot, even after a Merge.
	shelf *shelf
}

// NewSlot returns an empty slot that counts toward t's totals.
func (t *Table) NewSlot() Slot {
	if t.shelf == nil {
		t.shelf = new(shelf)
	}
	return Slot{table: t, shelf: t.shelf, buckets: []bucket{{to: End}}}
}

// Merge takes over all the slots of another table, which must not be used again.
func (t *Table) Merge(other *Table, slots []*Slot) {
	t.Records, t.Bytes = t.Records+other.Records, t.Bytes+other.Bytes
	t.Receipts, t.ReceiptBytes = t.Receipts+other.Receipts, t.ReceiptBytes+other.ReceiptBytes
	for _, s := range slots {
		s.table = t
	}
}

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
	return s.locate(key).held
}

// Parts returns the parts of a record of this slot.
func (s *Slot) Parts(r Record) *Parts { return s.partsAt(r.partsPlace()) }

// keepsParts reports whether c has just the parts that are held. Most changes do,
// and need not look at them.
func keepsParts(held Record, c *Change) bool {
	return held != nil && held.sum() == c.Sum && len(c.Add)+len(c.Drop) == 0
}

// Applies reports whether c's difference leads from what is held to c's state.
func (s *Slot) Applies(held Record, c *Change) bool {
	return c.Sum == 0 || keepsParts(held, c) || s.Parts(held).sumAfter(c) == c.Sum
}

// Propose stores a state that the owner has just derived from the one held. It
// fills in c.Sum, and keeps the memory of large parts.
func (s *Slot) Propose(c *Change, when When) { s.ProposeAt(s.locate(c.Key), c, when) }

// ProposeAt is Propose for a key that has been looked up.
func (s *Slot) ProposeAt(spot Place, c *Change, when When) {
	place := spot.held.partsPlace()
	switch {
	case c.Removed || place == 0 && len(c.Add) == 0:
		c.Sum = 0
	case len(c.Add)+len(c.Drop) == 0:
		c.Sum = spot.held.sum()
	default:
		place = s.changeParts(place, c, false)
		c.Sum = s.partsAt(place).sum
	}
	s.store(spot, c, place, when)
}

// Put stores a state that came from a peer or the disk, copying all of it.
func (s *Slot) Put(c *Change, when When) { s.PutAt(s.locate(c.Key), c, when) }

// PutAt is Put for a key that has been looked up.
func (s *Slot) PutAt(spot Place, c *Change, when When) {
	place := spot.held.partsPlace()
	if c.Sum != 0 && !keepsParts(spot.held, c) {
		place = s.changeParts(place, c, true)
	}
	s.store(spot, c, place, when)
}

// Place is where a key's record is, or would go. It is valid until the table next changes.
type Place struct {
	k, i int
	at   Position
	held Record
}

// Record returns the record at the place, or nil.
func (p Place) Record() Record { return p.held }

func (s *Slot) locate(key []byte) Place { return s.Find(key, HashOf(key)) }

// Find looks up a key with the given hash.
func (s *Slot) Find(key []byte, hash Hash) (p Place) {
	p.at = hash.Position()
	p.k = s.bucketAt(p.at)
	p.i, p.held = s.buckets[p.k].find(p.at, key)
	return p
}

func (s *Slot) store(p Place, c *Change, partsPlace uint32, when When) {
	b, r := &s.buckets[p.k], p.held
	if c.Sum == 0 {
		s.freeParts(partsPlace)
		partsPlace = 0
	}
	if size := roomFor(atKey + len(c.Key) + len(c.Head)); r == nil {
		r = b.place(p.i, p.at, size, &s.table.scratch)
	} else if s.count(b, r, -1); r.size() < size {
		r = b.enlarge(p.i, size, &s.table.scratch)
	}
	r.fill(c, partsPlace, when)
	s.count(b, r, 1)
	if len(b.index) > s.table.BucketRecords && b.to-b.from > 1 {
		middle := (b.from + b.to) / 2
		s.buckets = slices.Replace(s.buckets, p.k, p.k+1, s.gather(b.from, middle, b), s.gather(middle, b.to, b))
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

// Clear forgets every record, and the draft.
func (s *Slot) Clear() {
	s.DropDraft()
	for k := range s.buckets {
		b := &s.buckets[k]
		for i := range b.index {
			s.freeParts(b.record(i).partsPlace())
			s.count(b, b.record(i), -1)
		}
	}
	*s = s.table.NewSlot()
}

// Whole reports whether every register has just the parts that its head names.
func (s *Slot) Whole() bool {
	whole := true
	s.Walk(0, End, func(r Record) bool {
		whole = whole && (r.sum() == 0 || s.Parts(r).sum == r.sum())
		return whole
	})
	return whole
}
