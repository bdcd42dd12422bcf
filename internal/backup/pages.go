package backup

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
)

// A collection of over 1 MiB is one line like any other, but is restored in pages.

// A collection's pages are sent up to pageAttempts times. After a failure, cancelPatience is given to freeing their memory.
const pageAttempts, cancelPatience = 3, 5 * time.Second

// writeInPages is write for such a collection. The key keeps what it has until the last page is in.
func (w *writer) writeInPages(ctx context.Context, r *register) error {
	turn := &w.paging[keyslot.Of([]byte(r.key))]
	turn.Lock()
	defer turn.Unlock()
	if !w.cramped.Load() {
		w.gathering.RLock()
		err := w.gather(ctx, r, false)
		if w.gathering.RUnlock(); !outOfMemory(err) {
			return err
		}
		w.cramped.Store(true)
	}
	w.gathering.Lock()
	defer w.gathering.Unlock()
	return w.gather(ctx, r, true)
}

// gather waits for room only if it is alone. Otherwise its own pages may be what the others wait for.
func (w *writer) gather(ctx context.Context, r *register, alone bool) error {
	for attempt := 1; ctx.Err() == nil; attempt++ {
		series := decimal(1 + rand.Int64N(math.MaxInt64))
		last, err := w.sendPages(ctx, r, series, alone)
		if err != nil || last.applied == 0 {
			w.cancelPages(ctx, r, series)
		}
		if err == nil {
			w.count(r, last)
			return nil
		}
		if attempt == pageAttempts || !strings.Contains(err.Error(), op.PageOutOfTurn.Error()) {
			return fmt.Errorf("the key %.100q: %w", r.key, err)
		}
	}
	return ctx.Err()
}

// sendPages returns the verdict on the last page, or on the first that does not apply.
func (w *writer) sendPages(ctx context.Context, r *register, series string, alone bool) (last verdict, err error) {
	left := len(r.value)
	for before, members := range collection.Pages(r.kind, []byte(r.value)) {
		page, end := *r, "LAST"
		if page.value, left = string(members), left-len(members); left > 0 {
			end = "MORE"
		}
		arguments := func(*register) []string {
			return page.appendArguments(nil, w.condition(r), w.unusedVersion, "SERIES", series, "PAGE", decimal(int64(before)), end)
		}
		write := w.withIDs(ctx, []*register{r}, arguments, func(_ *register, v verdict) { last = v })
		if alone {
			err = w.receipts.retry(ctx, w.options.Progress, write)
		} else {
			var written int
			written, err = write()
			w.receipts.successes.Add(int64(written))
		}
		if err != nil || last.applied == 0 {
			return last, err
		}
		w.options.Progress("writing the bytes of a large collection", int64(len(r.value)-left), int64(len(r.value)))
	}
	return last, nil
}

// cancelPages may fail, since the cluster drops them in the end by itself.
func (w *writer) cancelPages(ctx context.Context, r *register, series string) {
	ctx, stop := context.WithTimeout(context.WithoutCancel(ctx), cancelPatience)
	defer stop()
	_, _ = w.client.Query(ctx, "REG.RESTORE", r.key, "1", "", "TYPE", r.kind.String(), "SERIES", series, "CANCEL")
}
