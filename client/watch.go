package client

import (
	"bytes"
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
// All of a Client's watches share one connection. A watch fails when ctx ends, or when
// one of its registers could not be read for Config.RetryFor.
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

// watcher is one loop over a Watch.
type watcher struct {
	client    *Client
	interests []*interest
	wake      chan struct{}
	// isFeed is set if it is a Feed's, and so outlasts the failures of its keys.
	isFeed bool

	// The lock of the client's channels guards these.
	news    fifo.Queue[*interest]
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
	c.channels.add(interests)
	c.channels.started.Do(func() { go c.keepSubscribed() })
}

func (w *watcher) stop() {
	w.client.channels.remove(w.interests)
	for range w.interests {
		w.client.waits.leave(1)
	}
}

func (w *watcher) next(ctx context.Context) (Change, error) {
	for {
		if err := ctx.Err(); err != nil {
			return Change{}, notApplied(w.interests[0].key, err)
		}
		if change, ok, err := w.take(); ok || err != nil {
			change.Data = bytes.Clone(change.Data)
			return change, err
		}
		select {
		case <-w.wake:
		case <-ctx.Done():
		case <-w.client.life.Done():
			return Change{}, notApplied(w.interests[0].key, ErrClosed)
		}
	}
}

// take returns data that other watchers share.
func (w *watcher) take() (change Change, ok bool, err error) {
	w.client.channels.mu.Lock()
	defer w.client.channels.mu.Unlock()
	for w.failure == nil && w.news.Len() > 0 {
		in := w.news.Pop()
		in.queued = false
		if value, isNews := in.takeState(); isNews {
			return Change{in.key, value}, true, nil
		}
	}
	return Change{}, false, w.failure
}
