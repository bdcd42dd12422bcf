package table

import "github.com/regrid/regrid/internal/server/table/tally"

// This file counts the records by their keys' prefixes. Every change passes here, whether it comes from an owner,
// a peer or the disk, and none is refused. Without a ledger it costs one comparison.

// Counting says which records count, and where.
type Counting struct {
	// Ledger may be nil.
	Ledger tally.Ledger
	// Space is the first byte of their keys, and no part of a prefix.
	Space byte
	// HasValue tells a key from a record that only keeps receipts.
	HasValue func(head []byte) bool
}

// Count begins to count so. CountSome then does the records that are held, for the prefixes that are new.
func (t *Table) Count(c Counting) {
	t.counting, t.uncountedSlots = c, 0
	var uncounted Position
	if c.Ledger != nil && c.Ledger.AnyAdded() {
		t.uncountedSlots, uncounted = len(t.slots), End
	}
	for _, s := range t.slots {
		s.uncounted = uncounted
	}
}

// CountSome looks at about so many records, and reports whether there are more.
func (t *Table) CountSome(records int) (more bool) {
	// It goes backward, since a slot that leaves the list has the last put in its place.
	for t.uncountedSlots = min(t.uncountedSlots, len(t.slots)); t.uncountedSlots > 0 && records > 0; records-- {
		s := t.slots[t.uncountedSlots-1]
		s.uncounted = End - s.Walk(End-s.uncounted, End, func(r Record) bool {
			if prefix := s.prefixOf(r.Key()); prefix != tally.None {
				t.counting.Ledger.Add(prefix, tally.Added, s.useOf(r), 1)
			}
			records--
			return records > 0
		})
		if s.uncounted == 0 {
			t.uncountedSlots--
		}
	}
	return t.uncountedSlots > 0
}

// NewAside is NewSlot for copies, which count toward no prefix.
func (t *Table) NewAside() Slot {
	s := t.NewSlot()
	s.aside = true
	return s
}

func (s *Slot) prefixOf(key []byte) tally.Index {
	c := &s.table.counting
	if s.aside || key[0] != c.Space {
		return tally.None
	}
	return c.Ledger.Find(key[1:])
}

// payer is whom a record counts for. The zero value is nobody.
type payer struct {
	prefix tally.Index
	scope  tally.Scope
}

// refund takes a key's record, which may be nil, out of the count, before it or its parts change.
func (s *Slot) refund(held Record, hash Hash, key []byte) payer {
	if s.table.counting.Ledger == nil {
		return payer{}
	}
	return s.refundCounted(held, hash, key)
}

func (s *Slot) refundCounted(held Record, hash Hash, key []byte) payer {
	who := payer{s.prefixOf(key), tally.Kept}
	if who.prefix == tally.None {
		return payer{}
	}
	if s.table.uncountedSlots == 0 || hash.Position() < End-s.uncounted {
		who.scope |= tally.Added
	}
	s.table.counting.Ledger.Add(who.prefix, who.scope, s.useOf(held), -1)
	return who
}

func (s *Slot) refundAll() {
	if s.table.counting.Ledger == nil {
		return
	}
	s.Walk(0, End, func(r Record) bool {
		s.refund(r, HashOf(r.Key()), r.Key())
		return true
	})
}

// bill counts the state that has taken its place.
func (s *Slot) bill(who payer, r Record) {
	if who.scope != 0 {
		s.billCounted(who, r)
	}
}

func (s *Slot) billCounted(who payer, r Record) {
	s.table.counting.Ledger.Add(who.prefix, who.scope, s.useOf(r), 1)
}

// indexBytes is about a record's part of its slot's index, and expiryBytes what an expiry adds to a head.
const indexBytes, expiryBytes = 16, 20

// useOf estimates a record's memory. It goes by the state alone, so that neither a compaction nor
// the copy makes a difference. The arena's cells are a little larger than their contents.
func (s *Slot) useOf(r Record) tally.Use {
	if !r.Live() {
		return tally.Use{}
	}
	size := r.shape().atFirstBallot()
	if r.hasParts() {
		size += setBytes + entryBytes + s.Parts(r).Bytes()
	}
	bytes := int64(size + size/32 + indexBytes)
	if !s.table.counting.HasValue(r.Head()) {
		return tally.Use{Bytes: bytes, ReceiptBytes: bytes}
	}
	_, receipts := r.receipts()
	use := tally.Use{Keys: 1, Bytes: bytes, ReceiptBytes: int64(receipts)}
	if !r.Timed() {
		use.ReservedBytes = expiryBytes
	}
	return use
}
