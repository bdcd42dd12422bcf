package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/shard"
)

// One worker steps all shards for as long as it can. Their frames then share packets, their
// records share commits, and the other workers may rest. Only when that worker cannot keep up
// does each take shards of its own. journal/shards.md has the measurements.
const (
	widthWindow = 20 * time.Millisecond
	// The driver goes wide when steps take widenAt of one core, and narrow again below narrowAt.
	widenAt, narrowAt = 0.8, 0.6
	// It stays narrow if one shard takes over lopsided of that time: its worker had better do nothing else.
	lopsided = 0.75
)

// width decides how many workers step shards. It is safe for concurrent use.
type width struct {
	wide atomic.Bool
	// busy is each shard's time in steps since judgedAt, on the driver's clock.
	busy     [shard.Most]atomic.Int64
	judgedAt atomic.Int64
	judging  sync.Mutex
}

// note adds a step, which ended at the given time.
func (w *width) note(shard int, took, now time.Duration) {
	w.busy[shard].Add(int64(took))
	if now-time.Duration(w.judgedAt.Load()) >= widthWindow && w.judging.TryLock() {
		defer w.judging.Unlock()
		w.judge(now)
	}
}

func (w *width) judge(now time.Duration) {
	window := int64(now) - w.judgedAt.Load()
	if window < int64(widthWindow) {
		return
	}
	w.judgedAt.Store(int64(now))
	var all, most int64
	for i := range w.busy {
		busy := w.busy[i].Swap(0)
		all, most = all+busy, max(most, busy)
	}
	threshold := widenAt
	if w.wide.Load() {
		threshold = narrowAt
	}
	w.wide.Store(float64(all) >= threshold*float64(window) && float64(most) < lopsided*float64(all))
}
