package node

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// Describing all slots takes milliseconds, and a busy node does it every second. So a shard describes a few after
// each of its steps, while the others go on. That takes one part in reportShare of the time, within these bounds.
const (
	reportShare                         = 24
	shortestReporting, longestReporting = 15 * time.Microsecond, 500 * time.Microsecond
	// reportChunk is how many slots are described between two looks at the clock.
	reportChunk = 16
)

// report is one that a shard has under way.
type report struct {
	onlyServing bool
	visit       func(*engine.SlotReport)
	// next is a place in the shard's list of slots, at which the report has stood since pausedAt.
	next     int
	pausedAt time.Time
	done     chan struct{}
}

// Report describes each slot that the node holds, or only those that it serves, and waits. It leaves
// the rest out once the driver has stopped. It is not for workers.
func (d *driver) Report(onlyServing bool, visit func(*engine.SlotReport)) {
	for _, r := range d.runners {
		if !r.awaitReport(&report{onlyServing: onlyServing, visit: visit, done: make(chan struct{})}) {
			return
		}
	}
}

func (r *runner) awaitReport(asked *report) (done bool) {
	r.reporting.Lock()
	defer r.reporting.Unlock()
	asked.pausedAt = time.Now()
	r.report.Store(asked)
	r.poller.Wake()
	select {
	case <-asked.done:
		return true
	case <-r.stopped:
		return false
	}
}

// reportSome follows a step.
func (r *runner) reportSome(p *report) {
	began := time.Now()
	allowed := min(max(began.Sub(p.pausedAt)/reportShare, shortestReporting), longestReporting)
	for r.core.ReportSome(r.shard, p.next, reportChunk, p.onlyServing, p.visit) {
		if p.next, p.pausedAt = p.next+reportChunk, time.Now(); p.pausedAt.Sub(began) >= allowed {
			r.due = earlier(r.due, began)
			return
		}
	}
	r.report.Store(nil)
	close(p.done)
}
