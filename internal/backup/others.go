package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/lines"
)

// The others are the keys in an import's scope that its source lacks. To put values back beside them would leave a state that
// never existed, such as a promo's old supply with its newer riders. So an overwrite refuses them, or deletes them, unless told to keep them.
//
// Held leases and their lines are never others. Their holders and waiters rely on them now, and they end by themselves.

// looksAtOnce bounds the large values that each scanner has in flight.
const looksAtOnce = 8

// Validate refuses options that contradict each other.
func (o *ImportOptions) Validate() error {
	switch {
	case o.Replace && o.Partial:
		return errors.New("--replace deletes the keys that the file lacks, so it takes no --partial")
	case o.Unfiltered && !o.mindsOthers():
		return errors.New("--unfiltered goes only with --replace, or with --overwrite without --keep-others")
	case o.KeepOthers && (o.Replace || !o.Overwrite):
		return errors.New("--keep-others goes only with --overwrite")
	}
	return nil
}

func (o *ImportOptions) overwrites() bool  { return o.Overwrite || o.Replace }
func (o *ImportOptions) mindsOthers() bool { return o.overwrites() && !o.KeepOthers }

var errReplacesAll = errors.New("--replace needs a --prefix; to put a whole cluster back, import into an empty one")

// readWholePage fails if the user's rights may have hidden keys of the scope.
func (w *writer) readWholePage(ctx context.Context, c Querier, cursor int64, endSlot int) (page, error) {
	var seen sight
	p, err := seen.readPage(ctx, c, cursor, endSlot, "PREFIX", w.options.Prefix)
	switch filtered := seen.wasFiltered(); {
	case err != nil:
		return p, err
	case filtered == nil && !w.options.Unfiltered && !w.mayReadEveryKey(ctx, c):
		return p, fmt.Errorf("a node of release 7 cannot say whether the user may read all keys that start with %q, "+
			"as it must to find those that the backup lacks; add --unfiltered if it may", w.options.Prefix)
	case filtered != nil && *filtered:
		return p, fmt.Errorf("to find the keys that the backup lacks, the user must be allowed to read all that start with %q", w.options.Prefix)
	}
	return p, nil
}

// mayReadEveryKey is what release 7 can say, since it runs DBSIZE only for such a user.
func (w *writer) mayReadEveryKey(ctx context.Context, c Querier) bool {
	if !w.readsEveryKey.Load() {
		if _, err := c.Query(ctx, "DBSIZE"); err != nil {
			return false
		}
		w.readsEveryKey.Store(true)
	}
	return true
}

// admitOthers changes nothing. It fails if the import cannot see the others, or must not go on beside them.
func (w *writer) admitOthers(ctx context.Context, source *keySet) error {
	if !w.options.mindsOthers() {
		return nil
	}
	if w.options.Replace {
		_, err := w.readWholePage(ctx, w.client, 0, 0) // of no slot, since only the rights matter yet
		return err
	}
	var mu sync.Mutex
	var count int
	var example string
	err := w.find(ctx, "looking for keys that the backup lacks, slots", source, func(_ context.Context, keys []string) error {
		mu.Lock()
		defer mu.Unlock()
		count, example = count+len(keys), cmp.Or(example, keys[0])
		return nil
	})
	if err != nil || count == 0 {
		return err
	}
	advice := "--replace to delete them"
	if w.options.Prefix == "" {
		advice = "--prefix with " + advice
	}
	return fmt.Errorf("%d keys in the cluster are not in the backup, such as %.100q, and may not fit its older values: "+
		"give %s, or add --keep-others", count, example, advice)
}

// deleteOthers comes before the writes, which may need the room.
func (w *writer) deleteOthers(ctx context.Context, source *keySet) error {
	if !w.options.Replace {
		return nil
	}
	return w.find(ctx, "deleting keys that the backup lacks, slots", source, func(ctx context.Context, keys []string) error {
		return w.delete(ctx, keys, &w.deleted)
	})
}

// delete gives each call an id, so that one which was held up cannot run after the import.
func (w *writer) delete(ctx context.Context, keys []string, count *atomic.Int64) error {
	return w.receipts.retry(ctx, w.options.Progress, func() (deleted int, _ error) {
		var calls client.Batch
		for _, key := range keys {
			calls.Exec("DEL", key, nil)
		}
		replies, err := w.client.Run(ctx, &calls)
		for _, reply := range replies {
			if reply.Other == int64(1) {
				deleted++
			}
		}
		count.Add(int64(deleted))
		return deleted, err
	})
}

// find visits the others, a page at a time and from several goroutines.
func (w *writer) find(ctx context.Context, phase string, source *keySet, visit func(context.Context, []string) error) error {
	cluster := &patient{Querier: w.client}
	runs := slices.Collect(slices.Chunk(w.slots, slotsPerScan))
	return forEach(ctx, scanners, runs, func(ctx context.Context, slots []int) error {
		last := slots[len(slots)-1]
		for cursor := cursorAt(slots[0]); ; {
			p, err := w.readWholePage(ctx, cluster, cursor, last+1)
			if err == nil {
				p.entries, err = w.pick(p.entries, source)
			}
			if err != nil {
				return err
			}
			keys, err := withoutLeases(ctx, cluster, p.entries)
			if err == nil && len(keys) > 0 {
				err = visit(ctx, keys)
			}
			w.options.Progress(phase, int64(last), 0)
			if cursor = p.next; cursor == 0 || err != nil {
				return err
			}
		}
	})
}

// pick returns the entries in the scope that are no lines, and that the source lacks.
func (w *writer) pick(entries []entry, source *keySet) (picked []entry, _ error) {
	lookUp := source.finder()
	for _, e := range entries {
		if _, isLine := lines.LeaseOf([]byte(e.key)); isLine || !w.options.has(e.key) {
			continue
		}
		_, has, err := lookUp(e.key)
		if err != nil {
			return nil, err
		}
		if !has {
			picked = append(picked, e)
		}
	}
	return picked, nil
}

// withoutLeases returns the keys that exist and are no held leases.
func withoutLeases(ctx context.Context, c Querier, entries []entry) (keys []string, _ error) {
	var mu sync.Mutex
	err := forEach(ctx, looksAtOnce, entries, func(ctx context.Context, e entry) error {
		spared, err := isLeaseOrGone(ctx, c, e)
		mu.Lock()
		defer mu.Unlock()
		if !spared {
			keys = append(keys, e.key)
		}
		return err
	})
	return keys, err
}

func isLeaseOrGone(ctx context.Context, c Querier, e entry) (bool, error) {
	if !e.lacksDump {
		return e.token != 0, nil
	}
	kind, err := c.Query(ctx, "TYPE", e.key) // It is a collection or has a large value, as a lease may.
	if err != nil || kind != "string" {
		return kind == "none", err
	}
	dump, err := c.Query(ctx, "REG.DUMP", e.key)
	if dump == nil {
		return true, err
	}
	r, err := parseDump(e.key, dump)
	return r.token != 0, err
}
