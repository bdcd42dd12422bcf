// Package logqueue keeps a log that nobody reads from holding up those who write to it.
package logqueue

import (
	"context"
	"io"
	"sync"

	"github.com/regrid/regrid/internal/wait"
)

// Limit bounds the bytes that wait, beside as many that are being written.
const Limit = 256 << 10

// Queue is an io.Writer of whole lines that never waits. It drops those for which it has no room.
type Queue struct {
	more, done chan struct{}

	mu      sync.Mutex
	lines   []byte
	dropped int
	closing bool
}

// New returns a Queue that holds its lines until Run.
func New() *Queue { return &Queue{more: make(chan struct{}, 1), done: make(chan struct{})} }

func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines)+len(line) > Limit {
		q.dropped++
	} else {
		q.lines = append(q.lines, line...)
	}
	wait.Signal(q.more)
	return len(line), nil
}

// Run writes the lines to out until Close. It tells report how many were dropped, once there is room to log that.
func (q *Queue) Run(out io.Writer, report func(dropped int)) {
	defer close(q.done)
	for range q.more {
		q.mu.Lock()
		lines, dropped, closing := q.lines, q.dropped, q.closing
		q.lines, q.dropped = nil, 0
		q.mu.Unlock()
		if dropped > 0 {
			report(dropped)
		}
		_, _ = out.Write(lines) // A log that is gone cannot be told so.
		if closing && dropped == 0 {
			return
		}
	}
}

// Close waits until the lines so far are written, or ctx ends.
func (q *Queue) Close(ctx context.Context) {
	q.mu.Lock()
	q.closing = true
	q.mu.Unlock()
	wait.Signal(q.more)
	select {
	case <-q.done:
	case <-ctx.Done():
	}
}
