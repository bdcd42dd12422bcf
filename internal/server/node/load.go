package node

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/persist"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/store"
)

// This file loads the kept commits, a batch at a time. All cores first sort a batch's records by their stripes
// of slots. Each shard then takes in one stripe after another, and so touches few pages of its table at
// a time. See journal/start-up.md.

// loader has three batches under way: one is being read, one sorted and one loaded. So the disk never waits for the cores.
type loader struct {
	core             *shard.Set
	sorting, loading errgroup.Group
	// A batch has a piece of about pieceBytes for each core.
	cores, pieceBytes int
	// reading follows read, which is sorted into next. last has the one before.
	reading, read batch
	next, last    *sortedBatch
}

// batch is whole commits. cuts has where its pieces end.
type batch struct {
	records []byte
	cuts    []int
}

type sortedBatch struct {
	records []byte
	pieces  []persist.Sorter
}

// loadCore takes about the given room beside the table, since a node that is full must still start within its memory.
func loadCore(disk *store.Disk, core *shard.Set, room int) error {
	const copies = 5 // two batches, two sorted ones, and the sorters' lists
	cores := min(runtime.GOMAXPROCS(0), core.Len())
	pieces := slices.Repeat([]persist.Sorter{{StripeBits: core.Layout().StripeBits, Slots: engine.Slots}}, cores)
	l := &loader{core: core, cores: cores, pieceBytes: room / copies / cores, next: &sortedBatch{pieces: pieces}, last: &sortedBatch{pieces: slices.Clone(pieces)}}
	if err := disk.Load(l.add); err != nil {
		_, _ = l.sorting.Wait(), l.loading.Wait() // The first error says enough.
		return err
	}
	if err := cmp.Or(l.endBatch(), l.sorting.Wait(), l.loading.Wait()); err != nil {
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return nil
}

func (l *loader) add(payload []byte) error {
	l.core.File.Count(payload)
	b := &l.reading
	if len(b.records)+len(payload) > cap(b.records) {
		if err := l.endBatch(); err != nil {
			return err
		}
		b.records = slices.Grow(b.records, max(len(payload), l.cores*l.pieceBytes))
	}
	if len(b.records) >= (len(b.cuts)+1)*l.pieceBytes && len(b.cuts)+1 < l.cores {
		b.cuts = append(b.cuts, len(b.records))
	}
	b.records = append(b.records, payload...)
	return nil
}

// endBatch waits until the one before is sorted, and begins to sort the one that has been read.
func (l *loader) endBatch() error {
	if err := l.sorting.Wait(); err != nil {
		return err
	}
	l.read, l.reading = l.reading, batch{l.read.records[:0], l.read.cuts[:0]}
	l.sorting.Go(l.sort)
	return nil
}

// sort then waits until the batch before is loaded, and begins to load this one.
func (l *loader) sort() error {
	next, read := l.next, l.read
	if len(next.records) < cap(read.records) {
		next.records = make([]byte, cap(read.records))
	}
	cuts := slices.Concat([]int{0}, read.cuts, slices.Repeat([]int{len(read.records)}, l.cores))
	sort := func(i int) error { return next.pieces[i].Sort(next.records[cuts[i]:], read.records[cuts[i]:cuts[i+1]]) }
	if err := cmp.Or(inParallel(l.cores, sort), l.loading.Wait()); err != nil {
		return err
	}
	l.next, l.last = l.last, next
	l.loading.Go(func() error { return inParallel(l.core.Len(), l.load) })
	return nil
}

// load gives a shard its stripes of the last batch.
func (l *loader) load(shard int) error {
	layout := l.core.Layout()
	for slot := uint16(0); slot < engine.Slots; slot += 1 << layout.StripeBits {
		for i := 0; i < len(l.last.pieces) && layout.Of(slot) == shard; i++ {
			if err := l.core.Load(shard, l.last.pieces[i].Stripe(slot)); err != nil {
				return err
			}
		}
	}
	return nil
}

func inParallel(count int, do func(i int) error) error {
	var running errgroup.Group
	for i := range count {
		running.Go(func() error { return do(i) })
	}
	return running.Wait()
}
