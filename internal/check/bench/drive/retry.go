//go:build linux

package drive

import (
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/routing"
)

// paused is a timing wheel of the tasks that wait for their next attempt. Under overload
// they are hundreds of thousands, and a heap of them took most of a worker's time.
type paused struct {
	// ticks go round in more than the longest pause.
	ticks [1024][]*task
	// next is the number of the first tick that has not come.
	next int64
}

func (p *paused) at(number int64) *[]*task { return &p.ticks[number%int64(len(p.ticks))] }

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
	list := l.paused.at(l.paused.next + int64(routing.Pause(t.pauses)/tick))
	*list = append(*list, t)
	t.pauses++
}

// resume sends the tasks whose pause is over, as far as the budget allows.
func (l *loop) resume() {
	for l.paused.next <= int64(l.age()/tick) {
		list := l.paused.at(l.paused.next)
		l.paused.next++
		for i, t := range *list {
			prefetch.Value((*list)[min(i+lookAhead/2, len(*list)-1)])
			switch {
			case l.gaveUp(t):
			case l.choose(t.client, t.op.Slot, t.avoid) != nil && t.client.budget.Spend(l.age()):
				l.route(t)
			default:
				l.pause(t)
			}
		}
		*list = (*list)[:0]
	}
}
