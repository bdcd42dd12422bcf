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
	// deferred are left out of the attempt that is under way.
	deferred []*update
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
		f.batch, f.deferred = append(f.batch, f.deferred...), nil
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
	first, stop := context.WithCancel(ctx)
	defer stop()
	s := swap{key: f.key, version: f.state.Version, next: f.state.Data}
	for i, u := range f.batch {
		next := u.stage(s.next, stop)
		if (next != nil) != (s.next != nil) || !bytes.Equal(next, s.next) {
			s.changed, s.overwritten = true, f.batch[:i]
		}
		s.next, s.deletes = next, s.deletes || next == nil && s.next != nil
		if s.changed && !f.state.Exists() { // There is no version to give if this is overwritten.
			f.batch, f.deferred = f.batch[:i+1:i+1], f.batch[i+1:]
			break
		}
	}
	switch {
	case s.changed:
		s.overwritten = slices.Clone(s.overwritten) // the batch may shrink
		return f.swap(ctx, first, s)
	case fresh:
		f.succeed(f.state.Version)
	default:
		f.retry()
	}
	return nil
}

// swap is the one write that does the work of a batch.
type swap struct {
	key     string
	version uint64
	next    []byte
	changed bool
	// overwritten are the updates before the last that changed anything. What they made has no version of its own.
	overwritten []*update
	// deletes is set if an update deleted the value. Its expiry ends there, whatever later ones make.
	deletes bool
}

func (s swap) call(options ...Option) *call {
	options = append(options, IfVersion(s.version))
	if s.next == nil {
		return command(once, "REG.DEL", s.key).with(options)
	}
	call := command(once, "REG.SET", s.key).data(s.next).with(options)
	if !s.deletes {
		call.word("KEEPTTL")
	}
	return call
}

// send makes attempts until first ends, which a caller that gives up sees to. That one takes
// the id with it, so the others go on under no other. A swap that can no longer run counts as lost.
func (f *folder) send(ctx, first context.Context, s swap) (Result, error) {
	result, err := do(first, f.client, s.call(), decodeResult)
	if !errors.Is(err, context.Canceled) {
		return result, err
	}
	id := idOf(err)
	if f.unstage(id); id == "" || len(f.batch) == 0 {
		return Result{}, nil
	}
	result, err = do(ctx, f.client, s.call(WithID(id)), decodeResult)
	if isClosed(err) {
		return Result{}, nil
	}
	return result, err
}

func (f *folder) swap(ctx, first context.Context, s swap) error {
	start, size := time.Now(), len(f.batch)
	result, err := f.send(ctx, first, s)
	if err != nil {
		return err
	}
	if result.Applied {
		f.state = Value{}
		if s.next != nil {
			f.state = Value{Version: result.Version, Data: s.next}
		}
		f.contention *= easing
		for _, u := range s.overwritten {
			u.succeed(s.version)
		}
		f.succeed(result.Version)
	} else {
		f.contention = max(1, min(2*f.contention, maxContention))
		f.retry()
	}
	f.giveWay(size, min(time.Since(start), longestTrip))
	return nil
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
	f.unstage("")
}

func (f *folder) unstage(id string) {
	f.batch = slices.DeleteFunc(f.batch, func(u *update) bool { return u.unstage(id) })
}

func (f *folder) fail(err error) {
	f.unstage(idOf(err))
	for _, u := range f.batch {
		u.giveUp(causeOf(err))
	}
	f.batch, f.known = nil, false
}
