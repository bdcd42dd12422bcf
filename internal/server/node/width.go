package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/shard"
)

// One worker steps all shards for as long as it keeps up. Their frames then share packets, their
// records share commits, and the other workers may rest. Only when it falls behind does each
// worker take shards of its own: the driver is then wide.
//
// What counts is the time of all shards but the busiest, which is what other workers could take
// over. How busy one worker is says little: it takes more and smaller steps when it has time.
// journal/shards.md has the measurements.
const (
	// The driver goes wide after longRounds in a row, in each of which the other shards took longRound.
	longRound  = 400 * time.Microsecond
	longRounds = 8
	// It is narrow again after a widthWindow in which they took less than narrowAt of one core.
	widthWindow = 20 * time.Millisecond
	narrowAt    = 0.7
)

// stepTimes is how long each shard has taken.
type stepTimes [shard.Most]time.Duration

func (t *stepTimes) besideLongest() time.Duration {
	var all, longest time.Duration
	for _, took := range t {
		all, longest = all+took, max(longest, took)
	}
	return all - longest
}

// width decides how many workers step shards. It is safe for concurrent use. Times are on the driver's clock.
type width struct {
	wide atomic.Bool
	// wideFor is the time for which it has been wide, in all.
	wideFor atomic.Int64

	mu sync.Mutex
	// long counts the long rounds in a row.
	long int
	// busy is the time in steps since windowAt, while it is wide.
	busy     stepTimes
	windowAt time.Duration
}

// noteRound takes the steps that one worker has just taken in turn.
func (w *width) noteRound(took *stepTimes, now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.long++
	if took.besideLongest() < longRound {
		w.long = 0
	}
	if w.long == longRounds {
		w.long, w.busy, w.windowAt = 0, stepTimes{}, now
		w.wide.Store(true)
	}
}

// noteStep takes a step that has just ended beside others.
func (w *width) noteStep(shard int, took, now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.busy[shard] += took
	if window := now - w.windowAt; window >= widthWindow && w.wide.Load() {
		w.wide.Store(float64(w.busy.besideLongest()) >= narrowAt*float64(window))
		w.wideFor.Add(int64(window))
		w.busy, w.windowAt = stepTimes{}, now
	}
}
