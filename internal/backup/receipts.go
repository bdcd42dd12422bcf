package backup

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/client"
)

const (
	roomPoll = 500 * time.Millisecond
	// tidyTime is how long after the retry window a cluster may take to drop its receipts.
	tidyTime = 30 * time.Second
)

// receiptWait rides out a full memory. A register that is restored with an id has a receipt for the retry
// window, so a backup that fits may not fit all at once.
type receiptWait struct {
	window time.Duration
	// successes counts the writes that have got through.
	successes atomic.Int64
}

// retry repeats writes that find no memory, until none has got through for so long that no receipt is left.
func (w *receiptWait) retry(ctx context.Context, progress Progress, write func() (written int, _ error)) error {
	for seen, since := w.successes.Load(), time.Now(); ; {
		written, err := write()
		if w.successes.Add(int64(written)); !outOfMemory(err) {
			return err
		}
		if now := w.successes.Load(); now != seen {
			seen, since = now, time.Now()
		}
		left := w.window + tidyTime - time.Since(since)
		if left < 0 {
			return err
		}
		progress("the memory is full; seconds to wait at most for receipts to age out", int64(left.Seconds())+1, 0)
		if err := sleep(ctx, roomPoll); err != nil {
			return err
		}
	}
}

func outOfMemory(err error) bool {
	refusal, ok := errors.AsType[client.ServerError](err)
	return ok && refusal.Prefix() == "OOM" && errors.Is(err, client.ErrNotApplied)
}
