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
// returns what change returned last, with the version that first included it.
//
// change may run several times, on another goroutine, but never after Update
// has returned. It must be quick, have no other effects, and not update the
// same key. Its error comes back as the cause of ErrNotApplied, and only if the
// value that it saw was really the current one.
//
// A process's waiting updates of one key are applied in order and swapped in
// together, so they may share a version. Different processes take turns, for as
// long as ctx lasts; for a key that many of them write often, use Add or Eval.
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
		u.abandon(ctx.Err())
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
	// staged is set while a swap that includes this update may take effect.
	staged   bool
	value    Value
	err      error
	panicked any
}

// stage runs the change on state, and returns the state after it. That is a copy,
// since the caller may leave, and reuse its slice, while the swap is under way.
func (u *update) stage(state []byte) []byte {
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
	u.value, u.err, u.staged = Value{Data: next}, nil, true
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

// unstage notes that the swap did not take effect. It reports whether the
// update is finished.
func (u *update) unstage() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.staged = false
	return u.finished
}

// succeed makes the outcome of the last stage final.
func (u *update) succeed(version uint64) {
	u.finish(func() {
		if u.value.Exists() {
			u.value.Version = version
		}
	})
}

// abandon ends the update with no word from the register.
func (u *update) abandon(cause error) {
	u.finish(func() {
		err := notApplied(u.key, cause)
		if u.staged {
			err.Outcome = ErrUnknown
		}
		u.value, u.err = Value{}, err
	})
}

func (u *update) finish(setOutcome func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.finished {
		setOutcome()
		u.finished = true
		close(u.done)
	}
}
