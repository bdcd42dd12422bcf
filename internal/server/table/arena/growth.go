package arena

import (
	"sync"
	"time"
)

// A thread that makes a huge page ready keeps a CPU from its worker meanwhile. So where that has taken over
// longTouch, it is done only while the process's arenas together fill a page in less than slowGrowth.
const (
	longTouch, slowGrowth = 2 * time.Millisecond, 50 * time.Millisecond
	// burstPages at once are no sign of fast growth, since shards that grow evenly all need a page at the same time.
	burstPages = 16
)

// growth judges whether huge pages are worth their first touch. It is safe for concurrent use.
type growth struct {
	mutex       sync.Mutex
	touchIsLong bool
	// filledAt is when slow growth would have filled the pages that have been begun.
	filledAt time.Duration
}

var (
	process      growth
	processStart = time.Now()
)

// touched notes how long it took to make a page ready.
func (g *growth) touched(took time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.touchIsLong = took > longTouch
}

// grow notes that a page has been begun.
func (g *growth) grow(now time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.filledAt = min(max(g.filledAt, now)+slowGrowth, now+2*burstPages*slowGrowth)
}

func (g *growth) wantsHugePages(now time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return !g.touchIsLong || g.filledAt-now > burstPages*slowGrowth
}
