package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/wait"
)

// closePatience bounds the time for which Close waits for errands.
const closePatience = time.Second

// errands is the work that others would suffer for if Close cut it short: leaving a
// line, and giving back a lease that no caller has.
type errands struct {
	// closing ends when Close begins.
	closing context.Context
	hurry   context.CancelFunc
	running atomic.Int64
	ended   chan struct{}
}

func (e *errands) init() {
	e.closing, e.hurry = context.WithCancel(context.Background())
	e.ended = make(chan struct{}, 1)
}

func (e *errands) begin() { e.running.Add(1) }

func (e *errands) end() {
	e.running.Add(-1)
	wait.Signal(e.ended)
}

func (e *errands) run(errand func()) {
	e.begin()
	go func() {
		defer e.end()
		errand()
	}()
}

func (e *errands) finish() {
	e.hurry()
	for timeUp := time.After(closePatience); e.running.Load() > 0; {
		select {
		case <-e.ended:
		case <-timeUp:
			return
		}
	}
}
