package client

import (
	"context"
	"math/rand/v2"
	"time"
)

// jitter returns between half and one and a half times d, so that thousands of
// clients that saw the same event do not act on it together.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d+1) }

// doubled returns first, doubled the given number of times, up to most.
func doubled(first time.Duration, times int, most time.Duration) time.Duration {
	const enough = 20 // beyond every limit here, and far from overflow
	return min(first<<min(times, enough), most)
}

// pause waits for d, and fails if ctx ends or the client closes first.
func (c *Client) pause(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-c.life.Done():
		return ErrClosed
	}
}

// signal wakes the receiver of a channel with room for one.
func signal(ch chan<- struct{}) {
	select {
	case ch <- struct{}{}:
	default:
	}
}
