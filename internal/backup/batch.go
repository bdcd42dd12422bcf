package backup

import (
	"context"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/semaphore"
)

const (
	// A batch ends at batchRegisters or batchBytes. All that have been read and not written yet hold at most bytesInFlight, or are one.
	batchRegisters, batchBytes, bytesInFlight = 512, 1 << 20, 16 << 20
	// shuffledBatches wait, and go in any order. An export has each slot's keys together, so only one core of one owner
	// would otherwise be busy at a time.
	shuffledBatches = 128
)

// batch is registers that are written together. Bytes is the size of their values.
type batch struct {
	registers []register
	bytes     int64
}

func (b batch) weight() int64 { return min(b.bytes, bytesInFlight) }

// batcher takes each batch's weight from the room, to which its receiver must give it back.
type batcher struct {
	room    *semaphore.Weighted
	send    func(batch) error
	open    batch
	waiting []batch
}

func (b *batcher) add(ctx context.Context, r *register) error {
	b.open.registers, b.open.bytes = append(b.open.registers, *r), b.open.bytes+int64(len(r.value))
	if len(b.open.registers) < batchRegisters && b.open.bytes < batchBytes {
		return nil
	}
	return b.endBatch(ctx, shuffledBatches)
}

func (b *batcher) finish(ctx context.Context) error { return b.endBatch(ctx, 0) }

func (b *batcher) endBatch(ctx context.Context, mayWait int) error {
	full := b.open
	b.open = batch{registers: make([]register, 0, len(full.registers))}
	if !b.room.TryAcquire(full.weight()) {
		if err := b.sendAllBut(0); err != nil { // They may hold the room.
			return err
		}
		if err := b.room.Acquire(ctx, full.weight()); err != nil {
			return err
		}
	}
	b.waiting = append(b.waiting, full)
	return b.sendAllBut(mayWait)
}

func (b *batcher) sendAllBut(count int) error {
	for len(b.waiting) > count {
		i := rand.IntN(len(b.waiting))
		next := b.waiting[i]
		b.waiting = slices.Delete(b.waiting, i, i+1)
		if err := b.send(next); err != nil {
			return err
		}
	}
	return nil
}
