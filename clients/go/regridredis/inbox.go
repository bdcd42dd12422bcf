package regridredis

import (
	"context"
	"sync"
	"time"
)

// inbox holds what the client has written. One goroutine may add to it while another takes, as with a PubSub.
type inbox struct {
	news chan struct{}

	mu    sync.Mutex
	input splitter
	head  command
}

func newInbox() *inbox { return &inbox{news: make(chan struct{}, 1)} }

func (in *inbox) add(p []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.input.Write(p)
	in.signal()
}

func (in *inbox) signal() {
	select {
	case in.news <- struct{}{}:
	default:
	}
}

// await returns at a signal, or at the deadline unless that is zero.
func (in *inbox) await(ctx context.Context, deadline time.Time) {
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	select {
	case <-in.news:
	case <-expired:
	case <-ctx.Done():
	}
}

// peek returns the next whole command, or nil.
func (in *inbox) peek() command {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.head == nil {
		in.head = wordsOf(in.input.next())
	}
	return in.head
}

// take removes the command that peek has returned.
func (in *inbox) take() (c command) {
	in.mu.Lock()
	defer in.mu.Unlock()
	c, in.head = in.head, nil
	return c
}
