package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
)

// ImportOptions adjust Import.
type ImportOptions struct {
	Scope
	// Partial accepts a file that is not a whole export; see Check.
	Partial bool
	// Overwrite replaces the values of keys that exist. Held leases and lines are kept even so.
	// It fails if the scope has keys that the source lacks, unless KeepOthers is set.
	Overwrite, KeepOthers bool
	// Replace overwrites, and deletes those keys.
	Replace bool
	// Unfiltered vouches that the user could read every key, where a file or a node is too old to say so.
	Unfiltered bool
	// After, unless nil, is a version that later ones must stay above, as they do above the file's.
	After *int64
	// Clock is this machine's, against which the cluster's is checked. Nil stands for time.Now.
	Clock    func() time.Time
	Progress Progress
}

// Imported says what Import did.
type Imported struct {
	Contents
	// Kept counts the registers that were left as the cluster had them.
	Kept int64
	// Deleted counts the keys that went because the file lacks them.
	Deleted int64
	// Lapsed counts the bound keys whose leases were not held any more, or are not in the file.
	Lapsed int64
	// Displaced counts the keys that a replace deleted in the place of those.
	Displaced int64
	// After, unless zero, is what the next import must be given, since this one's versions are ahead of the clock.
	After int64
	// Unsure, unless nil, says which keys a replace has had to leave as they were.
	Unsure error
}

// Import checks the whole file, and only then restores it. Unless it
// overwrites, it leaves existing keys alone, so running it again finishes an import
// that was interrupted, and undoes no write made since.
func Import(ctx context.Context, c *client.Client, file io.ReadSeeker, options ImportOptions) (Imported, error) {
	keys := new(keySet)
	defer keys.close()
	contents, err := checkKeys(ctx, file, options, keys)
	if err != nil {
		return Imported{}, fmt.Errorf("%w (nothing was imported)", err)
	}
	options.Prefix = max(options.Prefix, contents.Prefix) // One starts with the other.
	im := &importer{writer: newWriter(c, options), file: file, contents: contents, room: semaphore.NewWeighted(bytesInFlight)}
	if err := im.admitOthers(ctx, keys); err != nil {
		return Imported{}, fmt.Errorf("%w (nothing was imported)", err)
	}
	if err := im.run(ctx, keys); err != nil {
		return Imported{}, fmt.Errorf("%w (stopped after %d of %d registers; it is safe to import again)", err, im.done.Load(), contents.Selected)
	}
	return Imported{
		Contents: contents, Kept: im.kept.Load(), Deleted: im.deleted.Load(), Lapsed: im.lapsed.Load(), Displaced: im.displaced.Load(), After: im.after,
		Unsure: im.checkSure(),
	}, nil
}

type importer struct {
	*writer
	file     io.ReadSeeker
	contents Contents
	room     *semaphore.Weighted
	// after is the floor that was set, if that is ahead of the clock.
	after int64
	// grants has a standing for each of the file's leases whose holder could be compared with the cluster's, in the scope or not.
	grants            sync.Map
	displaced, unsure atomic.Int64
	unsureOf          atomic.Pointer[string]
}

// run shuts out old ids first, since one that ran on a restored value would count twice.
// Versions come last, since a key cannot be restored at one below its slot's floor.
func (im *importer) run(ctx context.Context, keys *keySet) error {
	local := im.localTime()
	now, err := im.survey(ctx)
	if err != nil {
		return err
	}
	if now, err = im.catchUp(ctx, now, local); err != nil {
		return err
	}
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
	refused := now + 1
	if err := im.refuseIDs(ctx, "refusing earlier ids", refused); err != nil {
		return err
	}
	if err := im.deleteOthers(ctx, keys); err != nil {
		return err
	}
	fence := byClock(now) // Any later import reaches it too, in case this one is cut short.
	im.fence, im.unusedVersion = func(int) int64 { return fence }, floorAbove(highest, now)
	defer im.existing.close()
	if err := im.listExisting(ctx); err != nil {
		return err
	}
	if err := im.restoreAll(ctx); err != nil {
		return err
	}
	if im.done.Load() != im.contents.Selected {
		return errors.New("the file changed after it was checked")
	}
	if now, err = im.now(ctx); err != nil {
		return err
	}
	version := max(fence, floorAbove(highest, now))
	lead := time.Duration(now-im.localTime()) * time.Millisecond
	if version > max(fence, byClock(now)) || lead.Abs() > maxSkew {
		im.after = version
	} else if err := sleep(ctx, lead); err != nil { // If the cluster's clock is the wrong one, the line has reached the floor by then.
		return err
	}
	if err := im.raiseVersions(ctx, func(int) int64 { return version }); err != nil || im.contents.LatestID <= refused {
		return err
	}
	return im.refuseIDs(ctx, "refusing ids from fast clocks", im.contents.LatestID)
}

// The file is read in passes. A lease gets a version that would lift its slot's floor over the plain registers, if it ended
// before they were in. A bound key needs its lease.
const plainPass, leasePass, boundPass = 0, 1, 2

func (r *register) pass() int {
	switch {
	case r.boundToken != 0:
		return boundPass
	case r.token != 0:
		return leasePass
	}
	return plainPass
}

func (im *importer) asksForHolders(pass int) bool { return pass == leasePass && im.contents.Bound > 0 }

func (im *importer) restoreAll(ctx context.Context) error {
	for pass, needed := range []bool{plainPass: true, leasePass: im.contents.Leases > 0, boundPass: im.contents.Bound > 0} {
		if !needed {
			continue
		}
		read := func(ctx context.Context, send func(batch) error) error { return im.read(ctx, pass, send) }
		restore := func(ctx context.Context, b batch) error { return im.restore(ctx, pass, b) }
		if err := inParallel(ctx, writers, read, restore); err != nil {
			return err
		}
	}
	return nil
}

func (im *importer) read(ctx context.Context, pass int, send func(batch) error) error {
	if _, err := im.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	wanted := im.options.has
	if im.asksForHolders(pass) {
		wanted = im.inSlots
	}
	batches := batcher{room: im.room, send: send}
	err := readLines(ctx, im.file, func(l *parsed) error {
		if !l.isRegister() || l.holds.pass() != pass || !wanted(l.holds.key) {
			return nil
		}
		return batches.add(ctx, &l.holds)
	})
	if err != nil {
		return err
	}
	return batches.finish(ctx)
}

func (im *importer) restore(ctx context.Context, pass int, b batch) error {
	defer im.room.Release(b.weight())
	defer func() { im.options.Progress("importing", im.done.Load(), im.contents.Selected) }()
	if pass == boundPass {
		return im.restoreBound(ctx, b.registers)
	}
	var leases []register
	if im.asksForHolders(pass) {
		leases = slices.Clone(b.registers)
	}
	if err := im.write(ctx, slices.DeleteFunc(b.registers, func(r register) bool { return !im.options.has(r.key) })); err != nil {
		return err
	}
	return im.noteHolders(ctx, leases)
}
