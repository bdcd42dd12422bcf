package node

import (
	"sync"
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

// report is one pass over a shard's slots, for all who asked before it began.
type report struct {
	onlyServing bool
	visitors    []func(*engine.SlotReport)
	// next is a place in the shard's list of slots, at which the report has stood since pausedAt.
	next     int
	pausedAt time.Time
	done     chan struct{}
}

func (p *report) visit(slot *engine.SlotReport) {
	for _, visit := range p.visitors {
		visit(slot)
	}
}

// nextReports has those that have not begun, by onlyServing. With a pass for each caller,
// those who give up and ask again would keep a busy node behind for good.
type nextReports struct {
	mu      sync.Mutex
	waiting map[bool]*report
}

// join returns the visitor's report. Its first visitor must begin it.
func (n *nextReports) join(onlyServing bool, visit func(*engine.SlotReport)) (p *report, first bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.waiting == nil {
		n.waiting = map[bool]*report{}
	}
	if p = n.waiting[onlyServing]; p == nil {
		p = &report{onlyServing: onlyServing, done: make(chan struct{})}
		n.waiting[onlyServing] = p
	}
	p.visitors = append(p.visitors, visit)
	return p, len(p.visitors) == 1
}

func (n *nextReports) begin(p *report) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.waiting, p.onlyServing)
}

// Report describes each slot that the node holds, or only those that it serves, and waits. It leaves
// the rest out once the driver has stopped. It is not for workers, and visit must change nothing that it is shown.
func (d *driver) Report(onlyServing bool, visit func(*engine.SlotReport)) {
	for _, r := range d.runners {
		if !r.awaitReport(onlyServing, visit) {
			return
		}
	}
}

func (r *runner) awaitReport(onlyServing bool, visit func(*engine.SlotReport)) (done bool) {
	asked, first := r.nextReports.join(onlyServing, visit)
	if first {
		r.reporting.Lock()
		defer r.reporting.Unlock()
		r.nextReports.begin(asked)
		asked.pausedAt = time.Now()
		r.report.Store(asked)
		r.poller.Wake()
	}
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
