package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"
)

// event is something that will happen. No two share a time and an order.
type event struct {
	at    time.Duration
	order uint64
	run   func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// timeline is true time and the only source of chance in a run.
type timeline struct {
	now    time.Duration
	rng    *rand.Rand
	events eventHeap
	orders uint64
	// trace is nil unless the run is to be described.
	trace io.Writer
}

func (t *timeline) after(d time.Duration, run func()) {
	t.orders++
	heap.Push(&t.events, &event{t.now + d, t.orders, run})
}

func (t *timeline) runFor(d time.Duration) { t.runWhile(d, func() bool { return true }) }

// runWhile lets up to d pass. Each event gets an instant of its own, so that a
// history shows the order of any two.
func (t *timeline) runWhile(d time.Duration, more func() bool) {
	end := t.now + d
	for len(t.events) > 0 && t.events[0].at <= end {
		if !more() {
			t.now++
			return
		}
		e := heap.Pop(&t.events).(*event)
		t.now = max(t.now+1, e.at)
		e.run()
	}
	t.now = max(t.now+1, end)
}

// runUntil lets time pass until done, and reports whether that was in time.
func (t *timeline) runUntil(limit, poll time.Duration, done func() bool) bool {
	for end := t.now + limit; !done(); t.runFor(poll) {
		if t.now >= end {
			return false
		}
	}
	return true
}

func (t *timeline) logf(format string, args ...any) {
	if t.trace != nil {
		fmt.Fprintf(t.trace, "%11.6f %s\n", t.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (t *timeline) chance(p float64) bool { return p > 0 && t.rng.Float64() < p }

// between is spread evenly over the orders of magnitude from low to high.
func (t *timeline) between(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), t.rng.Float64()))
}

// about is spread evenly from half of d to one and a half.
func (t *timeline) about(d time.Duration) time.Duration {
	return d/2 + time.Duration(t.rng.Int64N(int64(d)+1))
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// epoch is the wall time at which every run starts.
var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// clock is one machine's idea of time.
type clock struct {
	// drift is how much faster than true time it runs.
	drift float64
	// skew is added to the wall time.
	skew time.Duration
	// frozen stops the monotonic clock, and with it all timers.
	frozen bool
}

func (c *clock) measure(d time.Duration) time.Duration { return d + time.Duration(float64(d)*c.drift) }

func (c *clock) wall(now time.Duration) time.Time { return epoch.Add(c.measure(now) + c.skew) }
