package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
)

const (
	// writers is high because every write waits for a sync on several disks.
	writers       = 1024
	bytesInFlight = 16 << 20
)

// ImportOptions adjust Import.
type ImportOptions struct {
	// Partial accepts a file that is not a whole export; see Check.
	Partial bool
	// Overwrite replaces the values of keys that exist. Held leases are kept even so.
	Overwrite bool
	// Slots, unless it is empty, confines the import to those slots.
	Slots slotset.Set
	// After, unless nil, is a version that later ones must stay above, as they do above the file's.
	After    *int64
	Progress Progress
}

// Imported says what Import did.
type Imported struct {
	Contents
	// Kept counts the registers that were left as the cluster had them.
	Kept int64
	// Lapsed counts the bound keys whose leases were not held any more.
	Lapsed int64
	// Outside counts the registers of other slots than those asked for.
	Outside int64
	// After, unless zero, is what the next import must be given, since this one's versions are ahead of the clock.
	After int64
}

// Import checks the whole file, and only then restores it. Unless Overwrite is
// set it leaves existing keys alone, so running it again finishes an import
// that was interrupted, and undoes no write made since.
func Import(ctx context.Context, c *client.Client, file io.ReadSeeker, options ImportOptions) (Imported, error) {
	contents, err := Check(ctx, file, options.Partial, options.Progress)
	if err != nil {
		return Imported{}, fmt.Errorf("%w (nothing was imported)", err)
	}
	im := &importer{client: c, file: file, options: options, contents: contents, room: semaphore.NewWeighted(bytesInFlight)}
	if err := im.run(ctx); err != nil {
		return Imported{}, fmt.Errorf("%w (stopped after %d of %d registers; it is safe to import again)", err, im.done.Load(), contents.Registers)
	}
	lapsed := im.lapsed.Load()
	return Imported{Contents: contents, Kept: im.kept.Load() - lapsed, Lapsed: lapsed, Outside: im.outside.Load(), After: im.after}, nil
}

type importer struct {
	client   *client.Client
	file     io.ReadSeeker
	options  ImportOptions
	contents Contents
	room     *semaphore.Weighted // for the bytes of values in flight
	receipts receiptWait
	// fence is a version that the floors will have reached when the import ends, or zero if every write needs an id.
	fence int64
	// after is the floor that was set, if that is ahead of the clock.
	after int64
	// reached is the floor that all slots of the import are known to have.
	reached                     floor
	done, kept, lapsed, outside atomic.Int64
}

// run shuts out old ids first, since one that ran on a restored value would count twice.
// Versions come last, since a key cannot be restored at one below its slot's floor.
func (im *importer) run(ctx context.Context) error {
	first, err := floorOf(ctx, im.client, im.firstSlot())
	if err != nil {
		return err
	}
	now := first.now
	im.receipts.window = first.window()
	// No retry window explains this, and the last step would wait for all of it.
	if im.contents.LatestID > now+clustermap.MaxRetryWindow.Milliseconds() {
		return errors.New(`the file's "latest_id_unix_ms" is over a day ahead of the cluster's clock; correct the clock, or remove that field`)
	}
	highest, err := im.highest(now)
	if err != nil {
		return err
	}
	if due := due(highest); highest < byClock(now) && due >= now {
		if err := im.awaitTime(ctx, "the file was exported just after an import, and tokens must not get ahead of the clock", due); err != nil {
			return err
		}
		now = due + 1
	}
	if err := im.raiseFloors(ctx, "refusing earlier ids", floor{refusedIDs: now + 1}); err != nil {
		return err
	}
	im.prepareFence(ctx, now)
	if err := im.restoreAll(ctx); err != nil {
		return err
	}
	if im.done.Load() != im.contents.Registers {
		return errors.New("the file changed after it was checked")
	}
	if now, err = im.now(ctx); err != nil {
		return err
	}
	version := max(im.fence, floorAbove(highest, now))
	if version > max(im.fence, byClock(now)) {
		im.after = version
	}
	if err := im.raiseFloors(ctx, "raising the versions of slots", floor{version: version}); err != nil {
		return err
	}
	return im.raiseFloors(ctx, "refusing ids from fast clocks", floor{refusedIDs: im.contents.LatestID})
}

func (im *importer) covers(slot int) bool {
	return im.options.Slots.IsZero() || im.options.Slots.Has(uint16(slot))
}

type numbered struct {
	register
	line int
}

// restoreAll leaves the bound keys for a second pass, since each needs its lease.
func (im *importer) restoreAll(ctx context.Context) error {
	pass := func(bound bool) error {
		read := func(ctx context.Context, send func(numbered) error) error { return im.read(ctx, bound, send) }
		return inParallel(ctx, writers, read, im.restore)
	}
	if err := pass(false); err != nil || im.contents.Bound == 0 {
		return err
	}
	return pass(true)
}

func (im *importer) read(ctx context.Context, bound bool, send func(numbered) error) error {
	if _, err := im.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return readLines(ctx, im.file, func(number int, l *line) error {
		if !l.isRegister() || l.isBound() != bound {
			return nil
		}
		r, err := l.register()
		if err != nil {
			return err
		}
		if !im.covers(int(keyslot.Of([]byte(r.key)))) {
			im.outside.Add(1)
			im.done.Add(1)
			return nil
		}
		if err := im.room.Acquire(ctx, r.weight()); err != nil {
			return err
		}
		return send(numbered{r, number})
	})
}

func (r *register) weight() int64 { return int64(min(len(r.value), bytesInFlight)) }

func (im *importer) restore(ctx context.Context, r numbered) error {
	defer im.room.Release(r.weight())
	var applied int64
	err := im.receipts.retry(ctx, im.options.Progress, func() (err error) {
		applied, err = im.write(ctx, &r.register)
		return err
	})
	if err != nil {
		return atLine(r.line, err)
	}
	im.kept.Add(1 - applied)
	im.options.Progress("importing", im.done.Add(1), im.contents.Registers)
	return nil
}

// forced ends the arguments with the word that the version needs, if any.
func forced(version int64, args ...string) []string {
	switch {
	case version > op.MaxForcedVersion:
		return append(args, "IMPORT")
	case version > op.MaxRestoredVersion:
		return append(args, "FORCE")
	}
	return args
}

func decimal(n int64) string { return strconv.FormatInt(n, 10) }
