package client

import "context"

// sharedAfter is the number of calls in a row that show their context to be a shared one.
const sharedAfter = 64

// sharedContext is a context that many of a connection's calls have. The connection watches
// it for them all, because thousands of callers that each select on one channel contend for
// its lock. The connection's mu guards it.
type sharedContext struct {
	// done names the context that the last calls had, and run counts them.
	done <-chan struct{}
	run  int
	// stop is set while it is being watched.
	stop func() bool
}

// watches reports whether the connection will end an attempt when ctx ends. The caller holds mu.
func (c *conn) watches(ctx context.Context) bool {
	s, done := &c.context, ctx.Done()
	switch {
	case done == nil:
		return true
	case s.stop != nil:
		return done == s.done
	case done != s.done:
		s.done, s.run = done, 0
	}
	s.run++
	if s.run >= sharedAfter {
		s.stop = context.AfterFunc(ctx, func() { c.cancel(ctx) })
	}
	return s.stop != nil
}

func (c *conn) cancel(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.context = sharedContext{}
	for place := range c.places {
		if call := *place; call != nil && call.watched && call.ctx.Done() == ctx.Done() {
			*place = nil
			call.finish(ctx.Err())
		}
	}
}
