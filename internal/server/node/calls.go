package node

import (
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/shard"
)

// A call needs the whole core, so no step begins while a worker waits for those that are under way. But one of them may
// have lost its CPU, and must not hold up the other shards. So the worker gives up after callPatience, and lets them go on for
// callPause times as long. Each further try waits twice as long, or steps that are just long would keep calls out for good.
const callPatience, callPause = time.Millisecond, 4

// caller is the turn of the one worker that runs calls.
type caller struct {
	// waiting is set while one has the turn, which guards patience.
	waiting  atomic.Bool
	patience time.Duration
	// retryAt is on the driver's clock.
	retryAt atomic.Int64
}

// post has f run in the next step.
func (d *driver) post(f func(*shard.Set)) { d.add(call{f: f}) }

func (d *driver) add(c call) {
	d.inbox.addCall(c)
	d.poller.Wake()
}

// Do runs f with the engine to itself, and waits. Once the driver has stopped it
// returns without running f. It is not for workers.
func (d *driver) Do(f func(*shard.Set)) {
	done := make(chan struct{})
	d.add(call{f, done})
	select {
	case <-done:
	case <-d.stopped:
	}
}

// runCalls runs those that wait, and reports whether it has had to leave them.
func (d *driver) runCalls(out *results) (left bool) {
	c := &d.caller
	if !d.inbox.hasCalls.Load() {
		return false
	}
	if time.Since(d.started) < time.Duration(c.retryAt.Load()) || c.waiting.Swap(true) {
		return true
	}
	defer c.waiting.Store(false)
	if c.patience = max(2*c.patience, callPatience); !d.lockAllWithin(c.patience) {
		c.retryAt.Store(int64(time.Since(d.started) + callPause*min(c.patience, longestRound)))
		return true
	}
	defer d.unlockAll()
	if c.patience = 0; d.halted {
		return false
	}
	out.calls = d.inbox.takeCalls()
	d.core.Look(d.links.clock(), time.Now())
	for _, c := range out.calls {
		c.f(d.core)
	}
	for _, r := range d.runners {
		r.due = time.Time{}
	}
	return false
}

// lockAllWithin is lockAll, unless a step outlasts the patience. It then holds nothing. It stays awake,
// since the others would have to wait for its waking too.
func (d *driver) lockAllWithin(patience time.Duration) bool {
	began := time.Now()
	for i, r := range d.runners {
		for !r.stepping.TryLock() {
			if time.Since(began) < patience {
				continue
			}
			for _, held := range d.runners[:i] {
				held.stepping.Unlock()
			}
			return false
		}
	}
	d.links.mu.Lock()
	return true
}
