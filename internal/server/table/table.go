// Package table holds an acceptor's registers in memory: for each, one accepted
// ballot and one state, replaced in place. A state is a small head and a set of
// immutable parts, whose meaning is the owner's business. The package knows
// nothing of promises or quorums, and is not safe for concurrent use.
//
// Records, their parts and the index lie in an arena, outside the garbage collector's
// sight. So bytes that the package hands out must be copied if they are to be kept.
package table

import (
	"slices"

	"github.com/regrid/regrid/internal/server/table/arena"
)

// Capacity is the most memory that a table can use.
const Capacity = arena.Capacity

// Table is what a node's slots share. It must not be copied once it has a slot.
type Table struct {
	// BucketRecords is the size at which a slot's bucket splits.
	BucketRecords int
	// CacheBytes bounds the assembled values that are kept, beside the latest.
	CacheBytes int64
	// LifeOf, if it is set, tells how a state counts toward its slot's keys.
	LifeOf func(key, head []byte) Life
	// Totals over all slots. Bytes is roughly their size on disk.
	Records, Timed, Bytes, Receipts, ReceiptBytes int64
	// InlineBytes is the size of the inline undos.
	InlineBytes int64

	counting Counting
	// uncountedSlots is how many, from the first, CountSome has yet to look at.
	uncountedSlots int

	arena arena.Arena
	// annexes are referred to by place, since cells hold no pointers. onHeap is about what they take.
	annexes       []*annex
	vacantAnnexes []uint32
	onHeap        int64
	// slots are those that have cells.
	slots  []*Slot
	pass   pass
	cache  cache
	spares spares

	// leaves are empty ones, of full size. The rest is scratch space.
	leaves    []leaf
	links     []link
	withParts []found
}

// Memory is what a table takes.
type Memory struct {
	// Used is what its contents need. It falls as soon as they are removed.
	Used int64
	// Held is what it takes from the system. Compact keeps that within about a quarter of Used and the spares.
	Held int64
	// Mapped is the part of Held that Go's runtime knows nothing of.
	Mapped int64
}

// Memory returns what the table takes now.
func (t *Table) Memory() Memory {
	return Memory{t.Used(), t.arena.Held() + t.onHeap + t.spares.bytes, t.arena.Mapped()}
}

// Charge counts memory that its user holds for the sake of some records, or with a negative size ends that.
func (t *Table) Charge(bytes int64) { t.onHeap += bytes }

// Usage is what a table holds, in the terms of Table and Memory.
type Usage struct{ Records, Timed, Bytes, Receipts, ReceiptBytes, Used int64 }

// Usage returns what the table holds now.
func (t *Table) Usage() Usage {
	return Usage{t.Records, t.Timed, t.Bytes, t.Receipts, t.ReceiptBytes, t.Used()}
}

// Used returns Memory.Used.
func (t *Table) Used() int64 { return t.arena.Used() + t.onHeap }

// NewSlot returns an empty slot that counts toward t's totals.
func (t *Table) NewSlot() Slot { return Slot{table: t, buckets: []bucket{emptyBucket(0, End)}} }

// enlist adds a slot to Table.slots before it gets its first cell.
func (t *Table) enlist(s *Slot) {
	switch {
	case s.listedAt == 0:
		t.slots = append(t.slots, s)
		s.listedAt = len(t.slots)
		s.buckets = append(s.only[:0], s.buckets...)
	case t.slots[s.listedAt-1] != s:
		panic("table: a slot was copied after its first use")
	}
}

// MoveTo puts the slot at another address. It must not be used at this one again.
func (s *Slot) MoveTo(to *Slot) {
	*to = *s
	if &s.buckets[0] == &s.only[0] {
		to.buckets = to.only[:]
	}
	if s.listedAt > 0 {
		s.table.slots[s.listedAt-1] = to
	}
}

func (t *Table) delist(s *Slot) {
	if s.listedAt > 0 {
		last := len(t.slots) - 1
		t.slots[s.listedAt-1], t.slots[last].listedAt = t.slots[last], s.listedAt
		t.slots, s.listedAt = slices.Delete(t.slots, last, last+1), 0
	}
}

func (t *Table) record(l link) Record { return t.arena.Cell(l.ref()) }

// linksOf returns the links of some neighbouring buckets, until the next call.
func (t *Table) linksOf(buckets ...*bucket) []link {
	all := t.links[:0]
	for _, b := range buckets {
		all = slices.Grow(all, int(b.length))
		all = all[:len(all)+len(squeeze(all[len(all):cap(all)], b.links()))]
	}
	t.links = all
	return all
}
