package client

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"
)

// A key's contention is the number of round trips over which its swaps are
// spread. It doubles at a lost swap and eases at a won one.
const (
	maxContention = 64
	easing        = 0.75
	// longestTrip keeps a swap that sat out an outage from stretching the pause.
	longestTrip = 20 * time.Millisecond
)

// folder applies one key's updates in batches, one swap at a time.
type folder struct {
	client *Client
	key    string

	// These are guarded by the mutex of folders.
	waiting   []*update
	callers   int
	interrupt context.CancelFunc

	// The rest belongs to run.
	batch []*update
	// state is the last one seen, if known. It is only a guess at the current
	// one: a swap or a fresh read has to confirm whatever is derived from it.
	state      Value
	known      bool
	contention float64
}

func (f *folder) run() {
	for {
		// Callers that the last swap has woken get to join the next.
		runtime.Gosched()
		ctx := f.gather()
		if ctx == nil {
			return
		}
		if err := f.attempt(ctx); err != nil {
			f.fail(err)
		}
	}
}

// attempt tries the batch once. Updates that it leaves there are tried again.
func (f *folder) attempt(ctx context.Context) (err error) {
	fresh := !f.known
	if fresh {
		if f.state, err = f.client.Get(ctx, f.key); err != nil {
			return err
		}
		f.known = true
	}
	next := f.state.Data
	for _, u := range f.batch {
		next = u.stage(next)
	}
	switch changed := (next != nil) != f.state.Exists() || !bytes.Equal(next, f.state.Data); {
	case changed:
		return f.swap(ctx, next)
	case fresh:
		f.succeed(f.state.Version)
	default:
		f.retry()
	}
	return nil
}

func (f *folder) swap(ctx context.Context, next []byte) error {
	start, size := time.Now(), len(f.batch)
	result, err := do(ctx, f.client, f.swapCall(next), decodeResult)
	if err != nil {
		return err
	}
	if result.Applied {
		f.state = Value{}
		if next != nil {
			f.state = Value{Version: result.Version, Data: next}
		}
		f.contention *= easing
		f.succeed(result.Version)
	} else {
		f.contention = max(1, min(2*f.contention, maxContention))
		f.retry()
	}
	f.giveWay(size, min(time.Since(start), longestTrip))
	return nil
}

func (f *folder) swapCall(next []byte) *call {
	condition := []Option{IfVersion(f.state.Version)}
	if next == nil {
		return command(once, "REG.DEL", f.key).with(condition)
	}
	return command(once, "REG.SET", f.key).data(next).with(condition).word("KEEPTTL")
}

// giveWay lets other processes have a turn at a contended key.
//
// A winner gives way too, and reads again like the others: swapping from what
// it knows would put it a round trip ahead, to win every time. A larger batch
// pauses less, since its swap is worth more.
func (f *folder) giveWay(size int, trip time.Duration) {
	if f.contention >= 1 {
		f.known = false
		time.Sleep(trip * time.Duration(rand.N(int(f.contention)/size+1)))
	}
}

func (f *folder) succeed(version uint64) {
	for _, u := range f.batch {
		u.succeed(version)
	}
	f.batch = nil
}

// retry keeps the unfinished updates, none of which has taken effect, for a
// try on a fresh state.
func (f *folder) retry() {
	f.known = false
	f.batch = slices.DeleteFunc(f.batch, (*update).unstage)
}

func (f *folder) fail(err error) {
	if !errors.Is(err, ErrUnknown) {
		f.retry()
	}
	for _, u := range f.batch {
		u.abandon(causeOf(err))
	}
	f.batch, f.known = nil, false
}
