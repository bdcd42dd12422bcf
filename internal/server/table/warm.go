package table

import (
	"slices"
	"unsafe"

	"github.com/regrid/regrid/internal/prefetch"
)

// Finding one register among millions takes several cache misses, each of which needs the one
// before. The functions here each start one of them for several targets, so that the misses
// overlap. They change nothing, and the table may change between them.

// Target is a register that is about to be used.
type Target struct {
	Slot *Slot
	Hash Hash
}

// Warm takes all the steps in turn, for a caller that has nothing to do between them.
func (t *Table) Warm(targets []Target) {
	const groupSize = 64
	for group := range slices.Chunk(targets, groupSize) {
		for _, target := range group {
			target.Slot.Prefetch()
		}
		t.WarmIndexes(group)
		t.WarmRecords(group)
		t.WarmParts(group)
	}
}

// Prefetch starts to load the slot itself, which is the first step.
func (s *Slot) Prefetch() { prefetch.Value((*[2 * unsafe.Sizeof(bucket{})]byte)(unsafe.Pointer(s))) }

// WarmIndexes starts to load the targets' links.
func (t *Table) WarmIndexes(targets []Target) {
	for _, target := range targets {
		if s := target.Slot; len(s.buckets) > 1 {
			prefetch.Line(&s.buckets[s.likelyBucket(target.Hash.Position())])
		}
	}
	for _, target := range targets {
		s, at := target.Slot, target.Hash.Position()
		b := &s.buckets[s.bucketAt(at)]
		prefetch.Value((*[window]link)(b.links()[b.home(at):]))
	}
}

// WarmRecords starts to load the targets' records.
func (t *Table) WarmRecords(targets []Target) {
	for _, target := range targets {
		if r := target.likelyRecord(); r != nil {
			r.fetch()
		}
	}
}

// likelyRecord returns the first record at the target's position, without reading it.
func (target Target) likelyRecord() Record {
	s, at := target.Slot, target.Hash.Position()
	b := &s.buckets[s.bucketAt(at)]
	if l := b.links()[b.seek(at)]; l.position() == at && l != gap {
		return s.table.record(l)
	}
	return nil
}

// WarmParts starts to load the targets' sets of parts.
func (t *Table) WarmParts(targets []Target) {
	records := t.withParts[:0]
	for _, target := range targets {
		if target.Slot.partSets > 0 {
			records = append(records, target.likelyRecord())
		}
	}
	for _, r := range records {
		t.fetchSet(r)
	}
	for _, r := range records {
		// A lone part is mostly a value, which is about to be read or replaced.
		if parts := t.partsAt(r.partsPlace()); parts != nil && parts.count == 1 {
			data := parts.part(parts.own()[0]).Data
			prefetch.Slice(data[:min(len(data), fetchedBytes)])
		}
	}
	clear(records)
	t.withParts = records
}
