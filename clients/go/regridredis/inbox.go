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
	// added counts all bytes so far, and headBytes those of head.
	added, headBytes int64
}

func newInbox() *inbox { return &inbox{news: make(chan struct{}, 1)} }

func (in *inbox) add(p []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.input.Write(p)
	in.added += int64(len(p))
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
		whole := in.input.next()
		in.head, in.headBytes = wordsOf(whole), int64(len(whole))
	}
	return in.head
}

// take removes the command that peek has returned.
func (in *inbox) take() (c command) {
	in.mu.Lock()
	defer in.mu.Unlock()
	c, in.head = in.head, nil
	in.headBytes = 0
	return c
}

// position returns how many bytes the client wrote before the next command.
func (in *inbox) position() int64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.added - int64(in.input.Len()) - in.headBytes
}

// length returns how many bytes the client has written in all.
func (in *inbox) length() int64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.added
}
