package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/backup/source"
	"github.com/regrid/regrid/internal/keyslot"
)

// Keys from Redis have had no versions and no ids. So a copy raises each slot's floor only by
// copyMargin, to shut out its own late writes. If deletes take a floor that far first, the slot's other keys are written with ids.
const copyMargin = 1 << 10

// Copied says what became of a source's keys. Kept are those that the cluster already had.
type Copied struct{ Copied, Kept, LeftOut, Deleted int64 }

// Copy takes the keys of a running Redis, and tells leaveOut of each that a cluster cannot hold, from any goroutine.
// Unless it overwrites, it does not even read those that the cluster has, so running it again resumes it.
// Without a client it only reads.
func Copy(ctx context.Context, c *client.Client, from *source.Redis, options ImportOptions, leaveOut func(key string, why error)) (Copied, error) {
	if err := options.Validate(); err != nil {
		return Copied{}, err
	} else if options.Replace && options.Prefix == "" {
		return Copied{}, errReplacesAll
	}
	cp := &copier{writer: newWriter(c, options), from: from, leaveOut: leaveOut}
	defer cp.keys.close()
	defer cp.read.close()
	run := cp.run
	if c == nil {
		run = cp.copyAll
	} else if err := cp.admit(ctx); err != nil {
		return Copied{}, fmt.Errorf("%w (nothing was imported)", err)
	}
	if err := run(ctx); err != nil {
		return Copied{}, fmt.Errorf("%w (stopped after %d keys; run the same command again to finish)", err, cp.done.Load())
	}
	return Copied{cp.done.Load() - cp.kept.Load(), cp.kept.Load(), cp.leftOut.Load(), cp.deleted.Load()}, nil
}

type copier struct {
	*writer
	from            *source.Redis
	leaveOut        func(key string, why error)
	listed, leftOut atomic.Int64
	// keys are the source's, if the copy minds the others.
	keys keySet
	// read are those that it still had when their turn came.
	read    keySet
	readsMu sync.Mutex
}

// admit lists the source's keys to their end, before anything is decided by them.
func (cp *copier) admit(ctx context.Context) error {
	if !cp.options.mindsOthers() {
		return nil
	}
	var mu sync.Mutex
	err := cp.from.Scan(ctx, cp.options.Prefix, func(page source.Page) error {
		mu.Lock()
		defer mu.Unlock()
		for _, key := range page.Keys {
			cp.keys.add(key, 0)
		}
		cp.options.Progress("listing keys", cp.keys.count, 0)
		return nil
	})
	if err = cmp.Or(err, cp.from.CheckUnmoved()); err != nil {
		return err
	}
	if cp.keys.count == 0 {
		return errors.New("the source has no keys to copy; check its address, its database and any --prefix, which is plain text and no pattern")
	}
	if _, err := cp.keys.sort(); err != nil {
		return err
	}
	return cp.admitOthers(ctx, &cp.keys)
}

func (cp *copier) run(ctx context.Context) error {
	now, err := cp.survey(ctx)
	if err != nil {
		return err
	}
	if err := cp.from.CheckClocks(ctx, cp.now); err != nil {
		return err
	}
	if cp.options.overwrites() { // No floor stops the overwrites and deletes of a run that was cut short.
		if err := cp.refuseIDs(ctx, "refusing earlier ids", now+1); err != nil {
			return err
		}
	}
	if err := cp.deleteOthers(ctx, &cp.keys); err != nil {
		return err
	}
	var fences [keyslot.Count]int64
	err = forEach(ctx, slotsAtOnce, cp.slots, func(ctx context.Context, slot int) error {
		has, err := floorOf(ctx, cp.client, slot)
		fences[slot] = has.version + copyMargin
		return err
	})
	if err != nil {
		return err
	}
	cp.fence = func(slot int) int64 { return fences[slot] }
	if err := cp.copyAll(ctx); err != nil {
		return err
	}
	if err := cp.raiseVersions(ctx, cp.fence); err != nil {
		return err
	}
	return cp.settleVanished(ctx)
}

// settleVanished takes the keys for others that the source had when it was listed, but not when it was read, as they may have expired.
func (cp *copier) settleVanished(ctx context.Context) error {
	if _, err := cp.read.sort(); err != nil {
		return err
	}
	if readAll, err := cp.read.covers(&cp.keys); readAll || err != nil {
		return err
	}
	if err := cp.admitOthers(ctx, &cp.read); err != nil {
		return err
	}
	return cp.deleteOthers(ctx, &cp.read)
}

func (cp *copier) noteRead(keys []source.Key) {
	if cp.keys.count == 0 {
		return
	}
	cp.readsMu.Lock()
	defer cp.readsMu.Unlock()
	for _, k := range keys {
		if k.Unfit == nil || !cp.options.Replace { // An earlier copy's value must not stand in for one that is left out.
			cp.read.add(k.Name, 0)
		}
	}
}

func (cp *copier) copyAll(ctx context.Context) error {
	total := cp.from.Keys
	if cp.options.Prefix != "" {
		total = 0
	}
	scan := func(ctx context.Context, send func(source.Page) error) error {
		return cp.from.Scan(ctx, cp.options.Prefix, send)
	}
	err := inParallel(ctx, writers, scan, func(ctx context.Context, page source.Page) error {
		err := cp.copyPage(ctx, page)
		cp.options.Progress("copying keys", cp.listed.Add(int64(len(page.Keys))), total)
		return err
	})
	if err != nil {
		return err
	}
	return cp.from.CheckUnmoved()
}

func (cp *copier) copyPage(ctx context.Context, page source.Page) (err error) {
	page.Keys = slices.DeleteFunc(page.Keys, func(key string) bool { return !cp.options.has(key) })
	if cp.client != nil && !cp.options.overwrites() {
		if page.Keys, err = cp.missing(ctx, page.Keys); err != nil {
			return err
		}
	}
	return page.Read(ctx, func(keys []source.Key) error {
		cp.noteRead(keys)
		registers := make([]register, 0, len(keys))
		for _, k := range keys {
			if k.Unfit != nil {
				cp.leftOut.Add(1)
				cp.leaveOut(k.Name, k.Unfit)
			} else {
				registers = append(registers, register{key: k.Name, value: k.Value, kind: k.Type, version: 1, expires: k.Expires})
			}
		}
		if cp.client == nil {
			cp.done.Add(int64(len(registers)))
			return nil
		}
		return cp.write(ctx, registers)
	})
}

// missing counts the keys that the cluster has as kept, and returns the others. A collection that lacks pages has a
// type, but no page to dump.
func (cp *copier) missing(ctx context.Context, keys []string) (missing []string, _ error) {
	var calls client.Batch
	for _, key := range keys {
		calls.Query("TYPE", key)
	}
	types, _ := cp.client.Run(ctx, &calls) // A key that fails counts as missing, and meets its error later.
	var collections []string
	for i, key := range keys {
		switch types[i].Other {
		case "string":
		case "none", nil:
			missing = append(missing, key)
		default:
			collections = append(collections, key)
			calls.Query("REG.DUMP", key, "FROM", strconv.FormatUint(math.MaxUint64, 10))
		}
	}
	lastPages, err := cp.client.Run(ctx, &calls)
	for i, key := range collections {
		if lastPages[i].Other == nil {
			missing = append(missing, key)
		}
	}
	cp.done.Add(int64(len(keys) - len(missing)))
	cp.kept.Add(int64(len(keys) - len(missing)))
	return missing, err
}
