package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/regrid/regrid/internal/fifo"
)

// Change is a state of a watched register.
type Change struct {
	Key string
	Value
}

// Watch yields the present state of each register, and then newer ones, until the loop
// ends or it yields an error. The states of a key come in order and never twice, through
// any failover. Some may be skipped, so a slow loop gets the newest and builds no queue.
//
// All of a Client's watches share one connection, which leaves a frozen or cut-off node within 2 s.
// A watch fails when ctx ends, or when one of its registers could not be read for Config.RetryFor,
// or has gone back to an earlier version in a recovery.
func (c *Client) Watch(ctx context.Context, keys ...string) iter.Seq2[Change, error] {
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	return func(yield func(Change, error) bool) {
		w := c.newWatcher()
		defer w.stop()
		err := w.start(ctx, keys)
		for err == nil {
			var change Change
			if change, err = w.next(ctx); err == nil && !yield(change, nil) {
				return
			}
		}
		yield(Change{}, err)
	}
}

// Wait returns a register once its version differs from the given one, however
// long that takes. Versions in between may be skipped.
func (c *Client) Wait(ctx context.Context, key string, version uint64) (Value, error) {
	for change, err := range c.Watch(ctx, key) {
		if err != nil || change.Version != version {
			return change.Value, err
		}
	}
	panic("a watch ended without an error")
}

// watcher is one loop over a Watch, or one Subscription.
type watcher struct {
	client    *Client
	interests []*interest
	wake      chan struct{}
	// isFeed is set if it is a Feed's, and so outlasts the failures of its keys.
	isFeed bool

	// The lock of the client's subscriptions guards these.
	news fifo.Queue[*interest]
	// unread is the sum over its mailboxes.
	unread  int
	failure error
}

func (c *Client) newWatcher() *watcher { return &watcher{client: c, wake: make(chan struct{}, 1)} }

func (w *watcher) start(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return notApplied("", fmt.Errorf("%w: no key to watch", ErrInvalid))
	}
	for _, key := range keys {
		if err := checkKey(key); err != nil {
			return notApplied(key, err)
		}
		if err := w.client.waits.enter(1); err != nil {
			return notApplied(key, err)
		}
		w.interests = append(w.interests, &interest{watcher: w, key: key})
	}
	if err := ctx.Err(); err != nil {
		return notApplied(keys[0], err)
	}
	w.client.subscribe(w.interests...)
	return nil
}

func (c *Client) subscribe(interests ...*interest) {
	c.subscriptions.add(interests)
	c.subscriptions.started.Do(func() { go c.keepSubscribed() })
}

func (w *watcher) stop() {
	w.client.subscriptions.remove(w.interests)
	for range w.interests {
		w.client.waits.leave(1)
	}
}

func (w *watcher) next(ctx context.Context) (change Change, err error) {
	err = w.await(ctx, func() (found bool, err error) {
		change, found, err = w.take()
		return found, err
	})
	change.Data = bytes.Clone(change.Data)
	return change, err
}

// await calls look, under the lock of the client's subscriptions, until that has found something or the watcher has failed.
func (w *watcher) await(ctx context.Context, look func() (found bool, _ error)) error {
	for {
		if err := ctx.Err(); err != nil {
			return notApplied(w.interests[0].key, err)
		}
		w.client.subscriptions.mu.Lock()
		found, err := look()
		err = cmp.Or(err, w.failure)
		w.client.subscriptions.mu.Unlock()
		if found {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case <-w.wake:
		case <-ctx.Done():
		case <-w.client.life.Done():
			return notApplied(w.interests[0].key, ErrClosed)
		}
	}
}

// take returns data that other watchers share.
func (w *watcher) take() (change Change, ok bool, err error) {
	for w.failure == nil && w.news.Len() > 0 {
		in := w.news.Pop()
		if in.queued = false; in.listens() {
			return Change{}, false, notApplied(in.key, errIsChannel)
		}
		if value, isNews := in.takeState(); isNews {
			return Change{in.key, value}, true, nil
		}
	}
	return Change{}, false, nil
}
