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

// loader has the batch that is being read, and loads the one before it meanwhile.
type loader struct {
	core    *shard.Set
	loading errgroup.Group
	// A batch is whole commits, and has a piece of about pieceBytes for each core. cuts has where the pieces end.
	batch      []byte
	cuts       []int
	pieceBytes int
	// next takes that batch, and last has the one before.
	next, last *sortedBatch
}

type sortedBatch struct {
	records []byte
	pieces  []persist.Sorter
}

// loadCore takes about the given room beside the table, since a node that is full must still start within its memory.
func loadCore(disk *store.Disk, core *shard.Set, room int) error {
	const copies = 4 // the batch, two sorted ones, and the sorters' lists
	cores := min(runtime.GOMAXPROCS(0), core.Len())
	pieces := slices.Repeat([]persist.Sorter{{StripeBits: core.Layout().StripeBits, Slots: engine.Slots}}, cores)
	l := &loader{core: core, pieceBytes: room / copies / cores, next: &sortedBatch{pieces: pieces}, last: &sortedBatch{pieces: slices.Clone(pieces)}}
	if err := disk.Load(l.add); err != nil {
		_ = l.loading.Wait() // The first error says enough.
		return err
	}
	if err := cmp.Or(l.endBatch(), l.loading.Wait()); err != nil {
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return nil
}

func (l *loader) add(payload []byte) error {
	l.core.File.Count(payload)
	if len(l.batch)+len(payload) > cap(l.batch) {
		if err := l.endBatch(); err != nil {
			return err
		}
		l.batch = slices.Grow(l.batch, max(len(payload), len(l.next.pieces)*l.pieceBytes))
	}
	if len(l.batch) >= (len(l.cuts)+1)*l.pieceBytes && len(l.cuts)+1 < len(l.next.pieces) {
		l.cuts = append(l.cuts, len(l.batch))
	}
	l.batch = append(l.batch, payload...)
	return nil
}

// endBatch sorts the batch that has been read, waits for the one before, and begins to load it.
func (l *loader) endBatch() error {
	next := l.next
	if len(next.records) < cap(l.batch) {
		next.records = make([]byte, cap(l.batch))
	}
	cuts := slices.Concat([]int{0}, l.cuts, slices.Repeat([]int{len(l.batch)}, len(next.pieces)))
	sort := func(i int) error { return next.pieces[i].Sort(next.records[cuts[i]:], l.batch[cuts[i]:cuts[i+1]]) }
	if err := cmp.Or(inParallel(len(next.pieces), sort), l.loading.Wait()); err != nil {
		return err
	}
	l.batch, l.cuts, l.next, l.last = l.batch[:0], l.cuts[:0], l.last, next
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
