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
	// MayBundle says that it may gain or lose an undo.
	MayBundle bool

	bucket *bucket
	link   link
}

// warmGroup is how many lookups overlap.
const warmGroup = 64

// Warm starts to bring the targets' memory into the processor's cache, and changes
// nothing. It does best with 32 to 64 targets, which may be of any table of a Group.
//
// Finding one register among millions takes several cache misses, each of which
// needs the one before. Here every loop takes one such step for all targets, so
// that their misses overlap. The first step also fetches what is in the list, and
// the last is left there for the caller to fetch.
func (t *Table) Warm(ahead *prefetch.List, targets []Target) {
	for len(targets) > 0 {
		group := targets[:min(len(targets), warmGroup)]
		t.warm(ahead, group)
		targets = targets[len(group):]
	}
}

func (t *Table) warm(ahead *prefetch.List, targets []Target) {
	for i := range targets {
		s := targets[i].Slot
		prefetch.AddValue(ahead, (*[2 * unsafe.Sizeof(bucket{})]byte)(unsafe.Pointer(s)))
		if targets[i].MayBundle && s != nil { // Or the compiler would check for nil by a load, which waits for memory.
			prefetch.AddLine(ahead, &s.undos)
		}
	}
	ahead.Fetch()
	for i := range targets {
		if target := &targets[i]; len(target.Slot.buckets) > 1 {
			prefetch.AddLine(ahead, target.likelyBucket())
		}
	}
	ahead.Fetch()
	for i := range targets {
		target := &targets[i]
		b, at := target.likelyBucket(), target.Hash.Position()
		if !b.covers(at) {
			b = &target.Slot.buckets[target.Slot.searchBuckets(at)]
		}
		target.bucket = b
		prefetch.AddValue(ahead, b.windowAt(b.home(at)))
		if target.MayBundle {
			prefetch.AddValue(ahead, target.Slot.undos)
		}
	}
	ahead.Fetch()
	for i := range targets {
		target := &targets[i]
		b := target.bucket
		target.link = *b.at(b.seek(target.Hash.Position()))
		target.Slot.table.arena.Prefetch(ahead, target.link.ref())
	}
	ahead.Fetch()
	withParts := t.withParts[:0]
	for i := range targets {
		target := &targets[i]
		if l := target.link; l.position() == target.Hash.Position() && l != gap {
			r := target.Slot.table.record(l)
			if target.Slot.partSets > 0 && !target.KeepsParts {
				withParts = append(withParts, found{target.Slot.table, r})
			}
			fetchStart(ahead, r)
		}
	}
	if len(withParts) > 0 {
		warmParts(ahead, withParts)
		t.withParts = withParts
	}
}

func (target *Target) likelyBucket() *bucket {
	return &target.Slot.buckets[target.Slot.likelyBucket(target.Hash.Position())]
}

// found is a record, and the table that has it.
type found struct {
	table *Table
	Record
}

func warmParts(ahead *prefetch.List, records []found) {
	ahead.Fetch()
	for _, r := range records {
		r.table.fetchSet(ahead, r.Record)
	}
	ahead.Fetch()
	for _, r := range records {
		// One or two parts are mostly a value or undos, which are about to be read or replaced.
		if parts := r.table.partsAt(r.partsPlace()); parts != nil && parts.count <= 2 {
			for _, e := range parts.own() {
				fetchStart(ahead, parts.part(e).Data)
			}
		}
	}
	clear(records)
}
