package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// meter has the workers' busy time as the core was last told it, and when that was on the driver's clock.
type meter struct {
	at   atomic.Int64
	mu   sync.Mutex
	busy time.Duration
	// crowded is nil for a driver without clients.
	crowded func() bool
}

// noteBusy tells the core how busy the workers have been, if that is due.
func (d *driver) noteBusy(now time.Duration) {
	m := &d.meter
	elapsed := func() time.Duration { return now - time.Duration(m.at.Load()) }
	if elapsed() < engine.BusyEvery || !m.mu.TryLock() {
		return
	}
	defer m.mu.Unlock()
	if span, busy := elapsed(), d.poller.Busy(); span >= engine.BusyEvery {
		d.core.NoteBusy(float64(busy-m.busy)/float64(span)/float64(d.workers), m.crowded != nil && m.crowded(), d.workers, span)
		m.busy = busy
		m.at.Store(int64(now))
	}
}
