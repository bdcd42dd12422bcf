package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
)

const (
	// writers is high because every write waits for a sync on several disks.
	writers       = 1024
	bytesInFlight = 16 << 20
	floorPoll     = 100 * time.Millisecond
	// floorPatience bounds the wait for one slot to take its new floor.
	floorPatience = time.Minute
)

// ImportOptions adjust Import.
type ImportOptions struct {
	// Partial accepts a file that is not a whole export; see Check.
	Partial bool
	// Overwrite replaces the values of keys that exist. Held leases are kept even so.
	Overwrite bool
	Progress  Progress
}

// Imported says what Import did.
type Imported struct {
	Contents
	// Kept counts the registers that were left as the cluster had them.
	Kept int64
}

// Import checks the whole file, and only then restores it. Unless Overwrite is
// set it leaves existing keys alone, so running it again finishes an import
// that was interrupted, and undoes no write made since.
func Import(ctx context.Context, c *client.Client, file io.ReadSeeker, options ImportOptions) (Imported, error) {
	contents, err := Check(ctx, file, options.Partial, options.Progress)
	if err != nil {
		return Imported{}, fmt.Errorf("%w (nothing was imported)", err)
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return Imported{}, err
	}
	im := &importer{client: c, file: file, options: options, contents: contents, room: semaphore.NewWeighted(bytesInFlight)}
	err = inParallel(ctx, writers, im.read, im.restore)
	if err == nil && im.done.Load() != contents.Registers {
		err = errors.New("the file changed after it was checked")
	}
	if err == nil {
		err = im.raiseFloors(ctx)
	}
	if err != nil {
		return Imported{}, fmt.Errorf("%w (stopped after %d of %d registers; it is safe to import again)", err, im.done.Load(), contents.Registers)
	}
	return Imported{Contents: contents, Kept: im.kept.Load()}, nil
}

type importer struct {
	client     *client.Client
	file       io.Reader
	options    ImportOptions
	contents   Contents
	room       *semaphore.Weighted // for the bytes of values in flight
	done, kept atomic.Int64
}

type numbered struct {
	register
	line int
}

func (im *importer) read(ctx context.Context, send func(numbered) error) error {
	return readLines(ctx, im.file, func(number int, l *line) error {
		if !l.isRegister() {
			return nil
		}
		r, err := l.register()
		if err != nil {
			return err
		}
		if err := im.room.Acquire(ctx, int64(len(r.value))); err != nil {
			return err
		}
		return send(numbered{r, number})
	})
}

func (im *importer) restore(ctx context.Context, r numbered) error {
	defer im.room.Release(int64(len(r.value)))
	reply, err := im.client.Exec(ctx, "REG.RESTORE", r.key, im.arguments(&r.register)...)
	var applied, version int64
	if err == nil && !unpack(reply, &applied, &version) {
		err = unexpected("REG.RESTORE", reply)
	}
	if err != nil {
		return atLine(r.line, err)
	}
	im.kept.Add(1 - applied)
	im.options.Progress("importing", im.done.Add(1), im.contents.Registers)
	return nil
}

func (im *importer) arguments(r *register) []string {
	args := append(make([]string, 0, 6), decimal(r.version), r.value)
	if r.token != 0 {
		args = append(args, "LEASE", decimal(r.token), decimal(r.ttl))
	} else if r.expires != 0 {
		args = append(args, "PXAT", decimal(r.expires))
	}
	if !im.options.Overwrite {
		args = append(args, "NX")
	}
	return forced(r.version, args...)
}

// forced ends the arguments with FORCE if the version needs it.
func forced(version int64, args ...string) []string {
	if version > op.MaxRestoredVersion {
		return append(args, "FORCE")
	}
	return args
}

func decimal(n int64) string { return strconv.FormatInt(n, 10) }

// raiseFloors makes later versions start above any that the exported cluster
// can have given out. It comes last because a key cannot be restored at a
// version below its slot's floor.
func (im *importer) raiseFloors(ctx context.Context) error {
	floor := im.contents.HighestVersion + floorMargin
	err := eachSlot(ctx, writers, 1, func(ctx context.Context, slot int) error {
		// It is harmless to repeat, and a receipt would hold the raise back for
		// the whole retry window, so it goes without an id.
		_, err := im.client.Query(ctx, "REG.RAISEFLOOR", forced(floor, slotKeys()[slot], decimal(floor))...)
		return err
	})
	if err != nil {
		return err
	}
	var raised atomic.Int64
	return eachSlot(ctx, writers, 1, func(ctx context.Context, slot int) error {
		defer func() { im.options.Progress("raising the versions of slots", raised.Add(1), keyslot.Count) }()
		return im.awaitFloor(ctx, slot, floor)
	})
}

func (im *importer) awaitFloor(ctx context.Context, slot int, want int64) error {
	for start := time.Now(); time.Since(start) < floorPatience; time.Sleep(floorPoll) {
		if floor, err := floorOf(ctx, im.client, slot); err != nil || floor >= want {
			return err
		}
	}
	return fmt.Errorf("slot %d did not raise its versions to %d; does the key %q hold a value?", slot, want, slotKeys()[slot])
}
