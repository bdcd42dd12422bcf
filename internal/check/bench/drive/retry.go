//go:build linux

package drive

import (
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/routing"
)

// retry sends a task to another node than from, which may be nil: the first time at once, and later after a pause.
func (l *loop) retry(t *task, from *link) {
	first := !t.retried && t.pauses == 0
	t.avoid, t.retried = from, true
	switch {
	case !first && l.cfg.Impatience == 0:
		l.pause(t)
	case !l.gaveUp(t):
		l.route(t)
	}
}

func (l *loop) pause(t *task) {
	l.paused.add(l.age()+routing.Pause(t.pauses), t)
	t.pauses++
}

// resume sends the tasks whose pause is over, as far as their clients' budgets allow. It stops after readSlice, and reports
// whether it has. Under overload they could take seconds, in which no client would read its replies as a real one does.
func (l *loop) resume() (more bool) {
	began := l.now
	for batch := range l.paused.due(l.age()) {
		for _, t := range batch {
			prefetch.Value(t)
		}
		for _, t := range batch {
			prefetch.Value(t.client)
		}
		l.prefetchCalls(batch)
		for _, t := range batch {
			l.resumeOne(t)
		}
		if l.now = Now(); l.now-began >= readSlice {
			return true
		}
	}
	return false
}

func (l *loop) resumeOne(t *task) {
	switch {
	case l.gaveUp(t):
	case (l.goesByDatagram(t) || l.choose(t.client, t.op.Slot, t.avoid) != nil) && t.client.budget.Spend(l.age()):
		l.route(t)
	default:
		l.pause(t)
	}
}
