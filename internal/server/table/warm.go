package table

// Target is a register that is about to be used.
type Target struct {
	Slot *Slot
	Hash Hash
}

// cacheLine is the unit in which the processor fetches memory.
const cacheLine = 64

// Warm brings the targets' memory into the processor's cache, and changes nothing.
//
// Finding one register among millions takes several cache misses, each of which
// needs the one before. Here every loop takes one such step for all targets, and
// as its loads do not depend on each other, the processor overlaps them.
func (t *Table) Warm(targets []Target) {
	var seen uint64
	buckets, records := t.warmBuckets[:0], t.warmRecords[:0]
	for _, target := range targets {
		b := &target.Slot.buckets[target.Slot.bucketAt(target.Hash.Position())]
		buckets, seen = append(buckets, b), seen+uint64(b.from)+b.digest.Lo+uint64(len(target.Slot.parts))
	}
	for i, b := range buckets {
		if last := len(b.index) - 1; last >= 0 {
			guess := b.guess(targets[i].Hash.Position())
			seen += b.index[max(guess-cacheLine/8, 0)] + b.index[min(guess, last)] + b.index[min(guess+cacheLine/8, last)]
		}
	}
	for i, b := range buckets {
		if at := b.seek(targets[i].Hash.Position()); at < len(b.index) {
			records = append(records, b.record(at))
			seen += uint64(b.arena[:cap(b.arena)][min(len(b.arena), cap(b.arena)-1)]) // where it goes if it grows
		}
	}
	for _, r := range records {
		seen += uint64(r[0]) + uint64(r[min(cacheLine, len(r)-1)]) + uint64(r[min(2*cacheLine, len(r)-1)])
	}
	for _, r := range records {
		for at := 3 * cacheLine; at < r.size(); at += cacheLine {
			seen += uint64(r[at])
		}
	}
	clear(buckets)
	clear(records)
	t.warmBuckets, t.warmRecords, t.seen = buckets, records, seen
}
