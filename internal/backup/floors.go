package backup

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/wait"
)

const (
	// slotsAtOnce is high because each waits for a sync on several disks.
	slotsAtOnce = 1024
	floorPoll   = 100 * time.Millisecond
	// floorPatience bounds the wait for one slot to take its new floor.
	floorPatience = time.Minute
)

// now returns the cluster's time in Unix milliseconds. Ids are judged by it, whatever
// this machine's clock says. It fails while no majority agrees, since versions go by it too.
func (w *writer) now(ctx context.Context) (int64, error) {
	f, err := floorOf(ctx, w.client, w.slots[0], "AGREED")
	return f.now, err
}

// awaitTime returns once the cluster's time is past the given Unix millisecond.
func (w *writer) awaitTime(ctx context.Context, phase string, moment int64) error {
	for {
		now, err := w.now(ctx)
		if err != nil || now > moment {
			return err
		}
		left := moment - now + 1
		w.options.Progress(phase+", seconds to wait", left/1000+1, 0)
		if err := sleep(ctx, time.Duration(min(left, 1000))*time.Millisecond); err != nil {
			return err
		}
	}
}

// refuseIDs shuts the ids up to a time out of the import's keys. It first waits for that time to pass, or new ids would be refused too.
func (w *writer) refuseIDs(ctx context.Context, phase string, upTo int64) error {
	if err := w.awaitTime(ctx, phase, upTo); err != nil {
		return err
	}
	want := floor{refusedIDs: upTo}
	if w.options.Prefix == "" {
		return w.raiseFloors(ctx, phase, func(int) floor { return want })
	}
	return w.patiently(ctx, phase, func(ctx context.Context, slot int) (bool, error) {
		return w.askFloor(ctx, slot, want, "PREFIX", w.options.Prefix) // This holds by the time of its reply.
	})
}

func (w *writer) raiseVersions(ctx context.Context, version func(slot int) int64) error {
	return w.raiseFloors(ctx, "raising the versions of slots", func(slot int) floor { return floor{version: version(slot)} })
}

// raiseFloors returns once every slot of the import has at least the wanted version and refusedIDs.
// All are asked before any is awaited, since an owner may take a while.
func (w *writer) raiseFloors(ctx context.Context, phase string, want func(slot int) floor) error {
	if err := w.patiently(ctx, phase, func(ctx context.Context, slot int) (bool, error) { return w.askFloor(ctx, slot, want(slot)) }); err != nil {
		return err
	}
	return w.patiently(ctx, phase+", confirmed", func(ctx context.Context, slot int) (bool, error) {
		has, err := floorOf(ctx, w.client, slot)
		return has.version >= want(slot).version && has.refusedIDs >= want(slot).refusedIDs, err
	})
}

// askFloor asks for a slot's floor to be raised, which is refused until the owner's clock has
// reached the time. It has no id: a repeat is harmless, and a receipt would delay the raise by
// the retry window.
func (w *writer) askFloor(ctx context.Context, slot int, want floor, options ...string) (bool, error) {
	args := append([]string{slotKeys()[slot], decimal(want.version), "IDS", decimal(want.refusedIDs)}, options...)
	var v verdict
	err := w.receipts.retry(ctx, w.options.Progress, func() (int, error) {
		reply, err := w.client.Query(ctx, "REG.RAISEFLOOR", forced(want.version, args...)...)
		if err == nil && !unpack(reply, &v.applied, &v.version) {
			err = unexpected("REG.RAISEFLOOR", reply)
		}
		return int(v.applied), err
	})
	return v.applied == 1, err
}

// patiently repeats try for each slot of the import, until it succeeds.
func (w *writer) patiently(ctx context.Context, phase string, try func(ctx context.Context, slot int) (bool, error)) error {
	var done atomic.Int64
	return forEach(ctx, slotsAtOnce, w.slots, func(ctx context.Context, slot int) error {
		for range floorPatience / floorPoll {
			if ok, err := try(ctx, slot); ok || err != nil {
				w.options.Progress(phase, done.Add(1), int64(len(w.slots)))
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
	wait.For(ctx, d)
	return context.Cause(ctx)
}
