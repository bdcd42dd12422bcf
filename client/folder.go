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

// UpdatePolicy selects among the ways to handle contention that are being compared.
type UpdatePolicy struct {
	Remember      bool    // swap from the last known state without reading
	ReadAlong     bool    // after a loss, send a read behind each swap
	Grow          float64 // the window's factor at a loss; 0 for no backoff
	Shrink        float64 // its factor at a win
	Most          float64 // its limit, in round trips
	Yield         bool    // the winner pauses too
	Winner, Loser float64 // if set, the window counts rounds lost, and these are the shares of it to pause for
	Weighted      bool    // divide pauses by the size of the batch, and read again after a contended win
	Eager         int     // losses in a row that are retried at once
}

// Policy is the one in force.
var Policy = UpdatePolicy{Remember: true, ReadAlong: true, Grow: 2, Shrink: 0.5, Most: 64, Yield: true}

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
	state   Value
	known   bool
	window  float64
	weight  int
	losses  int
	trip    time.Duration
	swapped bool
}

func (f *folder) run() {
	for {
		// Callers that the last swap has woken get to join the next.
		runtime.Gosched()
		ctx := f.gather()
		if ctx == nil {
			return
		}
		f.swapped, f.weight = false, len(f.batch)
		if err := f.attempt(ctx); err != nil {
			f.fail(ctx, err)
		}
		if f.swapped {
			f.backOff()
		}
	}
}

// attempt tries the batch once. Updates that it leaves there are tried again.
func (f *folder) attempt(ctx context.Context) (err error) {
	fresh := !f.known || !Policy.Remember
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
		f.known = false
		f.unstage()
	}
	return nil
}

func (f *folder) swap(ctx context.Context, next []byte) error {
	call := f.swapCall(next)
	defer call.free()
	call.thenRead = Policy.ReadAlong && f.window >= 1
	start := time.Now()
	result, err := await(ctx, f.client, call, decodeResult)
	if err != nil {
		return err
	}
	f.trip, f.swapped = time.Since(start), true
	if result.Applied {
		f.state = Value{}
		if next != nil {
			f.state = Value{Version: result.Version, Data: bytes.Clone(next)}
		}
		f.window, f.losses = f.window*Policy.Shrink, 0
		f.succeed(result.Version)
	} else {
		f.known = false
		if Policy.Winner > 0 {
			f.window++
		}
		f.window, f.losses = max(1, min(Policy.Most, f.window*Policy.Grow)), f.losses+1
		f.unstage()
	}
	if later, ok := decodeValue(call.read); ok {
		f.state, f.known = later, true
	}
	return nil
}

func (f *folder) backOff() {
	if Policy.Winner > 0 {
		share := Policy.Winner
		if f.losses > 0 {
			share = Policy.Loser
		}
		if trips := rand.N(int(f.window*share) + 1); trips > 0 {
			_ = f.client.pause(context.Background(), time.Duration(trips)*f.trip)
			f.known = false
			if f.losses > 0 {
				f.window += float64(trips)
			}
		}
		return
	}
	if f.window < 1 || Policy.Grow == 0 || f.losses == 0 && !Policy.Yield || f.losses > 0 && f.losses <= Policy.Eager {
		return
	}
	window := int(f.window)
	if Policy.Weighted {
		window, f.known = window/f.weight, false
	}
	if trips := rand.N(window + 1); trips > 0 {
		_ = f.client.pause(context.Background(), time.Duration(trips)*f.trip)
		f.known = false
	}
}

func (f *folder) swapCall(next []byte) *call {
	condition := []Option{IfVersion(f.state.Version)}
	if next == nil {
		return command(once, "REG.DEL", f.key).with(condition)
	}
	return command(once, "REG.SET", f.key).data(next).with(condition).word("KEEPTTL")
}

func (f *folder) succeed(version uint64) {
	for _, u := range f.batch {
		u.succeed(version)
	}
	f.batch = nil
}

func (f *folder) unstage() { f.batch = slices.DeleteFunc(f.batch, (*update).unstage) }

func (f *folder) fail(_ context.Context, err error) {
	f.known = false
	if !errors.Is(err, ErrUnknown) {
		f.unstage()
	}
	for _, u := range f.batch {
		u.abandon(causeOf(err))
	}
	f.batch = nil
}
