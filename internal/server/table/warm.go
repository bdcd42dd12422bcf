package table

import (
	"unsafe"

	"github.com/regrid/regrid/internal/prefetch"
)

// Target is a register that is about to be used.
type Target struct {
	Slot *Slot
	Hash Hash
	// KeepsParts says that its parts will not be looked at.
	KeepsParts bool
}

// warmGroup is how many lookups overlap.
const warmGroup = 64

// Warm starts to bring the targets' memory into the processor's cache, and changes
// nothing. It does best with 32 to 64 targets, which may be of any table of a Group.
//
// Finding one register among millions takes several cache misses, each of which
// needs the one before. Here every loop takes one such step for all targets, so
// that their misses overlap.
func (t *Table) Warm(targets []Target) {
	for len(targets) > 0 {
		group := targets[:min(len(targets), warmGroup)]
		t.warm(group)
		targets = targets[len(group):]
	}
}

func (t *Table) warm(targets []Target) {
	var buckets [warmGroup]*bucket
	for _, target := range targets {
		prefetch.Value((*[2 * unsafe.Sizeof(bucket{})]byte)(unsafe.Pointer(target.Slot)))
	}
	for _, target := range targets {
		if s := target.Slot; len(s.buckets) > 1 {
			prefetch.Line(&s.buckets[s.likelyBucket(target.Hash.Position())])
		}
	}
	for i, target := range targets {
		s, at := target.Slot, target.Hash.Position()
		b := &s.buckets[s.bucketAt(at)]
		prefetch.Value(b.windowAt(b.home(at)))
		buckets[i] = b
	}
	withParts := t.withParts[:0]
	for i, target := range targets {
		b, at := buckets[i], target.Hash.Position()
		if l := b.links()[b.seek(at)]; l.position() == at && l != gap {
			r := target.Slot.table.record(l)
			r.fetch()
			if target.Slot.partSets > 0 && !target.KeepsParts {
				withParts = append(withParts, found{target.Slot.table, r})
			}
		}
	}
	warmParts(withParts)
	t.withParts = withParts
}

// found is a record, and the table that has it.
type found struct {
	table *Table
	Record
}

func warmParts(records []found) {
	for _, r := range records {
		r.table.fetchSet(r.Record)
	}
	for _, r := range records {
		// A lone part is mostly a value, which is about to be read or replaced.
		if parts := r.table.partsAt(r.partsPlace()); parts != nil && parts.count == 1 {
			data := parts.part(parts.own()[0]).Data
			prefetch.Slice(data[:min(len(data), fetchedBytes)])
		}
	}
	clear(records)
}
