package node

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/persist"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/store"
)

// This file loads the kept commits, a batch at a time. All cores first sort a batch's records by their stripes
// of slots. Each shard then takes in one stripe after another, and so touches few pages of its table at
// a time. See journal/start-up.md.

// loader has the batch that is being read, and loads the ones before it meanwhile.
type loader struct {
	core *shard.Set
	// A batch is whole commits, and has a piece of about pieceBytes for each core. cuts has where the pieces end.
	batch             []byte
	cuts              []int
	cores, pieceBytes int
	// The batches take turns with these, so no shard waits for another unless it is two ahead.
	sorted  [3]sortedBatch
	batches int
	// queues has the sorted batches that each shard has yet to load.
	queues  []chan *sortedBatch
	loading errgroup.Group
}

type sortedBatch struct {
	records []byte
	pieces  []persist.Sorter
	// unloaded counts the shards that still need it.
	unloaded sync.WaitGroup
}

// loadCore takes about the given room beside the table, since a node that is full must still start within its memory.
func loadCore(disk *store.Disk, core *shard.Set, room int) error {
	const copies = 5 // the batch, the sorted ones, and the sorters' lists
	cores := min(runtime.GOMAXPROCS(0), core.Len())
	l := &loader{core: core, cores: cores, pieceBytes: room / copies / cores}
	for i := range l.sorted {
		l.sorted[i].pieces = slices.Repeat([]persist.Sorter{{StripeBits: core.Layout().StripeBits, Slots: engine.Slots}}, cores)
	}
	for shard := range core.Len() {
		queue := make(chan *sortedBatch, len(l.sorted))
		l.queues = append(l.queues, queue)
		l.loading.Go(func() error { return l.loadAll(shard, queue) })
	}
	if err := disk.Load(l.add); err != nil {
		_ = l.finish() // The first error says enough.
		return err
	}
	if err := cmp.Or(l.endBatch(), l.finish()); err != nil {
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return nil
}

func (l *loader) finish() error {
	for _, queue := range l.queues {
		close(queue)
	}
	return l.loading.Wait()
}

func (l *loader) add(payload []byte) error {
	l.core.File.Count(payload)
	if len(l.batch)+len(payload) > cap(l.batch) {
		if err := l.endBatch(); err != nil {
			return err
		}
		l.batch = slices.Grow(l.batch, max(len(payload), l.cores*l.pieceBytes))
	}
	if len(l.batch) >= (len(l.cuts)+1)*l.pieceBytes && len(l.cuts)+1 < l.cores {
		l.cuts = append(l.cuts, len(l.batch))
	}
	l.batch = append(l.batch, payload...)
	return nil
}

// endBatch sorts the batch that has been read, and gives it to the shards.
func (l *loader) endBatch() error {
	next := &l.sorted[l.batches%len(l.sorted)]
	if next.unloaded.Wait(); len(next.records) < cap(l.batch) {
		next.records = make([]byte, cap(l.batch))
	}
	cuts := slices.Concat([]int{0}, l.cuts, slices.Repeat([]int{len(l.batch)}, l.cores))
	sort := func(i int) error { return next.pieces[i].Sort(next.records[cuts[i]:], l.batch[cuts[i]:cuts[i+1]]) }
	if err := inParallel(l.cores, sort); err != nil {
		return err
	}
	l.batch, l.cuts, l.batches = l.batch[:0], l.cuts[:0], l.batches+1
	next.unloaded.Add(len(l.queues))
	for _, queue := range l.queues {
		queue <- next
	}
	return nil
}

// loadAll passes over the batches after an error, so that the reading can end.
func (l *loader) loadAll(shard int, queue <-chan *sortedBatch) (err error) {
	for batch := range queue {
		if err == nil {
			err = l.load(shard, batch)
		}
		batch.unloaded.Done()
	}
	return err
}

// load gives a shard its stripes of a batch.
func (l *loader) load(shard int, batch *sortedBatch) error {
	layout := l.core.Layout()
	for slot := uint16(0); slot < engine.Slots; slot += 1 << layout.StripeBits {
		for i := 0; i < len(batch.pieces) && layout.Of(slot) == shard; i++ {
			if err := l.core.Load(shard, batch.pieces[i].Stripe(slot)); err != nil {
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
