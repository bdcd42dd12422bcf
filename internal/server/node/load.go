package node

import (
	"cmp"
	"fmt"
	"math"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/server/engine"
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
	// A batch has a piece for each core. A piece is whole commits, and is full from pieceBytes on.
	batch      [][]byte
	piece      int
	pieceBytes int
	// next takes that batch, and last has the one before.
	next, last sorted
}

// sorted has the records of each piece of a batch, by their stripes.
type sorted [][][]byte

// loadCore takes about the given room beside the table, since a node that is full must still start within its memory.
func loadCore(disk *store.Disk, core *shard.Set, room int) error {
	const copies = 4 // the batch, and two sorted ones with their slack
	cores := min(runtime.GOMAXPROCS(0), core.Len())
	l := &loader{core: core, batch: make([][]byte, cores), pieceBytes: room / copies / cores}
	for range cores {
		stripes := engine.Slots >> core.Layout().StripeBits
		l.next, l.last = append(l.next, make([][]byte, stripes)), append(l.last, make([][]byte, stripes))
	}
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
	if l.batch[l.piece] = append(l.batch[l.piece], payload...); len(l.batch[l.piece]) >= l.pieceBytes {
		l.piece++
	}
	if l.piece < len(l.batch) {
		return nil
	}
	return l.endBatch()
}

// endBatch sorts the batch that has been read, waits for the one before, and begins to load it.
func (l *loader) endBatch() error {
	if err := cmp.Or(inParallel(len(l.batch), l.sort), l.loading.Wait()); err != nil {
		return err
	}
	l.next, l.last, l.piece = l.last, l.next, 0
	l.loading.Go(func() error { return inParallel(l.core.Len(), l.load) })
	return nil
}

// sort empties a piece into stripes.
func (l *loader) sort(piece int) error {
	bits := l.core.Layout().StripeBits
	_, err := engine.Divide(l.batch[piece], l.next[piece], math.MaxInt, func(slot uint16) int { return int(slot >> bits) })
	l.batch[piece] = emptied(l.batch[piece], 2*l.pieceBytes)
	return err
}

// load empties a shard's stripes into it.
func (l *loader) load(shard int) error {
	layout, count := l.core.Layout(), len(l.last[0])
	for stripe := range count {
		if layout.Of(uint16(stripe<<layout.StripeBits)) != shard {
			continue
		}
		for _, stripes := range l.last {
			if err := l.core.Load(shard, stripes[stripe]); err != nil {
				return err
			}
			stripes[stripe] = emptied(stripes[stripe], 2*l.pieceBytes/count)
		}
	}
	return nil
}

// emptied keeps a buffer's memory unless that is more than its share.
func emptied(buffer []byte, share int) []byte {
	if cap(buffer) > share {
		return nil
	}
	return buffer[:0]
}

func inParallel(count int, do func(i int) error) error {
	var running errgroup.Group
	for i := range count {
		running.Go(func() error { return do(i) })
	}
	return running.Wait()
}
