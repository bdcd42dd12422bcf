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

func nextMilli() int64 { return time.Now().UnixMilli() + 1 }

// raiseFloors returns once every slot of the import has at least the wanted version and
// refusedIDs. It first waits for the latter time to pass, or new ids would be refused too.
func (im *importer) raiseFloors(ctx context.Context, phase string, want floor) error {
	if want.version <= im.reached.version && want.refusedIDs <= im.reached.refusedIDs {
		return nil
	}
	for left := want.refusedIDs - time.Now().UnixMilli(); left >= 0; left = want.refusedIDs - time.Now().UnixMilli() {
		im.options.Progress(phase+", seconds to wait", left/1000+1, 0)
		if err := sleep(ctx, time.Duration(min(left+1, 1000))*time.Millisecond); err != nil {
			return err
		}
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

// askFloor is refused while the owner's clock has not reached the time. It is harmless to
// repeat, and a receipt would hold the raise back for the retry window, so it has no id.
func (im *importer) askFloor(ctx context.Context, slot int, want floor) (bool, error) {
	reply, err := im.client.Query(ctx, "REG.RAISEFLOOR", forced(want.version, slotKeys()[slot], decimal(want.version), "IDS", decimal(want.refusedIDs))...)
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
		for start := time.Now(); time.Since(start) < floorPatience; {
			if ok, err := try(ctx, slot, want); ok || err != nil {
				return err
			}
			if err := sleep(ctx, floorPoll); err != nil {
				return err
			}
		}
		return fmt.Errorf("slot %d did not raise its floor within %v; is this machine's clock ahead of its owner's?", slot, floorPatience)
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
