package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/op"
)

// A slot that takes more than one request is read under a cut, which shows no half of a change to several keys.
// A cut ends if the slot changes owner. The slot is then read again, so its lines wait in a spool until all are there.

const (
	// cutTries bounds the readings of one slot.
	cutTries = 8
	// touchEvery is well within the minute after which an idle cut ends.
	touchEvery = 15 * time.Second
)

// reading is one try at a slot.
type reading struct {
	*exporter
	slot int
	// cut has the arguments that name it. A cluster that cannot change several keys at once gives none.
	cut   []string
	lines output
}

func (e *exporter) exportSlot(ctx context.Context, slot int) (err error) {
	for range cutTries {
		if err = e.trySlot(ctx, slot); !errors.Is(err, errChanged) && !errors.Is(err, client.ServerError(op.CutEnded.Error())) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("slot %d: %w", slot, err)
	}
	return nil
}

func (e *exporter) trySlot(ctx context.Context, slot int) (err error) {
	var waiting spool
	defer waiting.close()
	r := &reading{exporter: e, slot: slot, lines: output{to: &waiting}}
	defer r.endCut(ctx)
	if err := r.beginCut(ctx); err != nil {
		return err
	}
	touching, stop := context.WithCancel(ctx)
	defer stop()
	if r.cut != nil {
		go r.keepCut(touching)
	}
	if err := r.read(ctx); err != nil {
		return err
	}
	if r.cut == nil { // The upgrade may have been finished meanwhile.
		if err := r.beginCut(ctx); err != nil || r.cut != nil {
			return errors.Join(err, client.ServerError(op.CutEnded.Error()))
		}
	}
	return e.file.addAll(&waiting, r.lines.contents)
}

func (r *reading) beginCut(ctx context.Context) error {
	reply, err := r.client.Query(ctx, "REG.DUMP", slotKeys()[r.slot], "NEWCUT")
	if errors.Is(err, client.ServerError(op.ErrArity("reg.dump").Error())) { // The node runs release 5.
		return nil
	}
	if id := int64(0); unpack(reply, &id) {
		r.cut = []string{"CUT", decimal(id)}
	}
	return err
}

// keepCut is for a slot whose large values wait behind others'. Their reads will meet any error.
func (r *reading) keepCut(ctx context.Context) {
	for sleep(ctx, touchEvery) == nil {
		_, _ = r.dump(ctx, slotKeys()[r.slot])
	}
}

// endCut only frees the owner's memory sooner.
func (r *reading) endCut(ctx context.Context) {
	if r.cut != nil {
		_, _ = r.client.Query(ctx, "REG.DUMP", slotKeys()[r.slot], "ENDCUT", r.cut[1])
	}
}

func (r *reading) read(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for at := cursorAt(r.slot); ; {
			page, err := r.scanPage(ctx, at, r.slot+1, r.cut...)
			for i := 0; i < len(page.entries) && err == nil; i++ {
				err = r.take(ctx, group, page.entries[i])
			}
			if at = page.next; at == 0 || err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

// take writes a register that has come with its key, and starts to read any other.
func (r *reading) take(ctx context.Context, group *errgroup.Group, listed entry) error {
	if listed.dump != nil {
		return r.lines.writeDump(listed.key, listed.dump)
	}
	if err := r.readers.Acquire(ctx, 1); err != nil {
		return err
	}
	group.Go(func() error {
		defer r.readers.Release(1)
		dump := func(options ...string) (any, error) { return r.dump(ctx, listed.key, options...) }
		return dumpWhole(dump, func(reply any) error { return r.lines.writeDump(listed.key, reply) })
	})
	return nil
}

func (r *reading) dump(ctx context.Context, key string, options ...string) (any, error) {
	return r.client.Query(ctx, "REG.DUMP", slices.Concat([]string{key}, r.cut, options)...)
}
