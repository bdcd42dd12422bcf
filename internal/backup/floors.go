package backup

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
)

const (
	floorPoll = 100 * time.Millisecond
	// floorPatience bounds the wait for one slot to take its new floor.
	floorPatience = time.Minute
)

// now returns the cluster's time in Unix milliseconds. Ids are judged by it, whatever
// this machine's clock says.
func (im *importer) now(ctx context.Context) (int64, error) {
	f, err := floorOf(ctx, im.client, im.firstSlot())
	return f.now, err
}

func (im *importer) firstSlot() (slot int) {
	for !im.covers(slot) {
		slot++
	}
	return slot
}

// awaitTime returns once the cluster's time is past the given Unix millisecond.
func (im *importer) awaitTime(ctx context.Context, phase string, moment int64) error {
	for {
		now, err := im.now(ctx)
		if err != nil || now > moment {
			return err
		}
		left := moment - now + 1
		im.options.Progress(phase+", seconds to wait", left/1000+1, 0)
		if err := sleep(ctx, time.Duration(min(left, 1000))*time.Millisecond); err != nil {
			return err
		}
	}
}

// raiseFloors returns once every slot of the import has at least the wanted version and
// refusedIDs. It first waits for the latter time to pass, or new ids would be refused too.
func (im *importer) raiseFloors(ctx context.Context, phase string, want floor) error {
	if want.version <= im.reached.version && want.refusedIDs <= im.reached.refusedIDs {
		return nil
	}
	if err := im.awaitTime(ctx, phase, want.refusedIDs); err != nil {
		return err
	}
	// All slots are asked before any is awaited, since each takes a while.
	if err := im.patiently(ctx, want, im.askFloor); err != nil {
		return err
	}
	var done atomic.Int64
	total := int64(keyslot.Count)
	if !im.options.Slots.IsZero() {
		total = int64(im.options.Slots.Len())
	}
	err := im.patiently(ctx, want, func(ctx context.Context, slot int, want floor) (bool, error) {
		has, err := floorOf(ctx, im.client, slot)
		raised := has.version >= want.version && has.refusedIDs >= want.refusedIDs
		if raised {
			im.options.Progress(phase, done.Add(1), total)
		}
		return raised, err
	})
	im.reached = floor{version: max(im.reached.version, want.version), refusedIDs: max(im.reached.refusedIDs, want.refusedIDs)}
	return err
}

// askFloor asks for a slot's floor to be raised, which is refused until the owner's clock has
// reached the time. It has no id: a repeat is harmless, and a receipt would delay the raise by
// the retry window.
func (im *importer) askFloor(ctx context.Context, slot int, want floor) (bool, error) {
	var reply any
	err := im.receipts.retry(ctx, im.options.Progress, func() (err error) {
		reply, err = im.client.Query(ctx, "REG.RAISEFLOOR", forced(want.version, slotKeys()[slot], decimal(want.version), "IDS", decimal(want.refusedIDs))...)
		return err
	})
	var applied, version int64
	if err == nil && !unpack(reply, &applied, &version) {
		err = unexpected("REG.RAISEFLOOR", reply)
	}
	return applied == 1, err
}

// patiently repeats try for each slot of the import, until it succeeds.
func (im *importer) patiently(ctx context.Context, want floor, try func(context.Context, int, floor) (bool, error)) error {
	return eachSlot(ctx, writers, 1, func(ctx context.Context, slot int) error {
		if !im.covers(slot) {
			return nil
		}
		for range floorPatience / floorPoll {
			if ok, err := try(ctx, slot, want); ok || err != nil {
				return err
			}
			if err := sleep(ctx, floorPoll); err != nil {
				return err
			}
		}
		return fmt.Errorf("slot %d did not raise its floor within %v; is its owner's clock behind the other nodes'?", slot, floorPatience)
	})
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
