//go:build linux

package drive

import (
	"container/heap"

	"github.com/regrid/regrid/internal/routing"
)

// paused is a heap of the tasks that wait for their next attempt.
type paused []*task

func (p paused) Len() int           { return len(p) }
func (p paused) Less(i, j int) bool { return p[i].retryAt < p[j].retryAt }
func (p paused) Swap(i, j int)      { p[i], p[j] = p[j], p[i] }
func (p *paused) Push(t any)        { *p = append(*p, t.(*task)) }

func (p *paused) Pop() any {
	last := (*p)[len(*p)-1]
	*p = (*p)[:len(*p)-1]
	return last
}

// retry sends a task to another node than from, which may be nil: the first time at once, and later after a pause.
func (l *loop) retry(t *task, from *node) {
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
	t.retryAt = l.now + routing.Pause(t.pauses)
	t.pauses++
	heap.Push(&l.paused, t)
}

// resume sends the tasks whose pause is over, as far as the budget allows.
func (l *loop) resume() {
	for len(l.paused) > 0 && l.paused[0].retryAt <= l.now {
		switch t := heap.Pop(&l.paused).(*task); {
		case l.gaveUp(t):
		case l.choose(t) != nil && (l.cfg.Impatience > 0 || l.budget.Spend(l.now)):
			l.route(t)
		default:
			l.pause(t)
		}
	}
}
