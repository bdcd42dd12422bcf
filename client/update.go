package client

import (
	"bytes"
	"context"
	"fmt"
	"sync"
)

// UpdateFunc computes a register's next value from a copy of its current one,
// which it may edit and return. nil stands for absent, both ways. An error
// leaves the register as it is.
type UpdateFunc func(current []byte) (next []byte, err error)

// Update changes a register atomically, at most once, and keeps its expiry. It
// returns what change returned last, with its version.
//
// change may run several times, on another goroutine, but never after Update
// has returned. It must be quick, have no other effects, and not update the
// same key. Its error comes back as the cause of ErrNotApplied, and only if the
// value that it saw was really the current one.
//
// A process's waiting updates of one key are applied in order and swapped in
// together. One whose value the same swap overwrites gets the version from before the
// swap, at which a CompareAndSwap fails, as it must. Different processes take turns, for as
// long as ctx lasts; for a key that many of them write often, use Add or Eval.
//
// The ID of an ErrUnknown is that of the swap. The update took effect if and only if
// Resolve gives a reply that starts with 1.
func (c *Client) Update(ctx context.Context, key string, change UpdateFunc) (Value, error) {
	if err := ctx.Err(); err != nil {
		return Value{}, notApplied(key, err)
	}
	u := &update{key: key, change: change, done: make(chan struct{})}
	f, err := c.folders.join(c, u)
	if err != nil {
		return Value{}, notApplied(key, err)
	}
	defer f.leave()
	select {
	case <-u.done:
	case <-ctx.Done():
		u.giveUp(ctx.Err())
		<-u.done
	}
	if u.panicked != nil {
		panic(u.panicked)
	}
	return u.value, u.err
}

// update is one call of Update.
type update struct {
	key    string
	change UpdateFunc
	done   chan struct{}

	// mu is held while change runs. Once finished is set, nothing changes.
	mu       sync.Mutex
	finished bool
	// A swap that includes this update may take effect while one of these is set. Its id
	// can change until stop has ended its attempts.
	stop context.CancelFunc
	id   string
	// gaveUp is why the caller waits no longer, but for that id.
	gaveUp   error
	value    Value
	err      error
	panicked any
}

// stage runs the change on state, and returns the state after it. That is a copy,
// since the caller may leave, and reuse its slice, while the swap is under way.
func (u *update) stage(state []byte, stop context.CancelFunc) []byte {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.finished {
		return state
	}
	next, err := u.try(bytes.Clone(state))
	if err == nil && len(next) > MaxValue {
		// Refused here, so that it cannot fail the others in its swap.
		err = fmt.Errorf("%w: a value of %d bytes is over the limit of %d", ErrInvalid, len(next), MaxValue)
	}
	if err != nil {
		u.value, u.err = Value{}, notApplied(u.key, err)
		return state
	}
	u.value, u.err, u.stop = Value{Data: next}, nil, stop
	return bytes.Clone(next)
}

// try saves a panic for the goroutine whose function it is.
func (u *update) try(current []byte) (next []byte, err error) {
	defer func() {
		u.panicked = recover()
		if u.panicked != nil {
			err = ErrInvalid
		}
	}()
	return u.change(current)
}

// unstage notes that the swap's attempts have ended: in doubt under id, or without
// effect if that is empty. It reports whether the update is finished.
func (u *update) unstage(id string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.stop != nil || u.id != "" {
		u.stop, u.id = nil, id
	}
	if u.gaveUp != nil {
		u.fail(u.gaveUp)
	}
	return u.finished
}

// succeed makes the outcome of the last stage final.
func (u *update) succeed(version uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.value.Exists() {
		u.finish(Value{Version: version, Data: u.value.Data}, nil)
	} else {
		u.finish(Value{}, u.err)
	}
}

// giveUp ends the update with no word from the register, as soon as any swap has its last id.
func (u *update) giveUp(cause error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.gaveUp = cause; u.stop != nil {
		u.stop()
	} else {
		u.fail(cause)
	}
}

// fail and finish need mu held.
func (u *update) fail(cause error) {
	err := notApplied(u.key, cause)
	if u.id != "" {
		err.Outcome, err.ID = ErrUnknown, u.id
	}
	u.finish(Value{}, err)
}

func (u *update) finish(value Value, err error) {
	if !u.finished {
		u.value, u.err, u.finished = value, err, true
		close(u.done)
	}
}
