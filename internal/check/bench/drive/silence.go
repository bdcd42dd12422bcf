//go:build linux

package drive

import (
	"iter"

	"github.com/regrid/regrid/internal/routing"
)

// watch acts on a node that has owed replies for too long, as the Go client does.
func (l *loop) watch(n *node) {
	switch wait := l.now - n.heard; {
	case n.owed == 0 || n.health == down && wait <= l.timeout():
	case wait > max(l.timeout(), routing.LongestPatience):
		for c := range l.owing(n) {
			l.broken(c, errNoReply)
		}
	case wait <= n.patience.Limit(l.cfg.Silence, l.now) || !l.otherIsUp(n):
	case wait > max(l.cfg.Silence, routing.LongestPatience):
		n.health = silent
		n.detour.Lost()
		l.evacuate(n, failSilent)
	default:
		n.health = silent
		n.detour.Lost()
		l.hedge(n)
	}
}

func (l *loop) otherIsUp(n *node) bool {
	for _, other := range l.nodes {
		if other != n && other.health == up {
			return true
		}
	}
	return false
}

// owing lists the connections on which a node owes replies.
func (l *loop) owing(n *node) iter.Seq[*conn] {
	return func(yield func(*conn) bool) {
		for _, c := range l.conns {
			if c != nil && c.node == n && c.owed.Len() > 0 && !yield(c) {
				return
			}
		}
	}
}

// repeatable lists the attempts at a node that are awaited and safe to send twice.
func (l *loop) repeatable(n *node) iter.Seq[*attempt] {
	return func(yield func(*attempt) bool) {
		if n.evacuated {
			return
		}
		for c := range l.owing(n) {
			for i := range c.owed.Len() {
				if a := c.owed.Nth(i); a.awaited() && a.task.idempotent() && !yield(a) {
					return
				}
			}
		}
	}
}

// hedge repeats a silent node's attempts elsewhere, as far as the budget allows. A task
// keeps its first attempt and its latest hedge.
func (l *loop) hedge(n *node) {
	for a := range l.repeatable(n) {
		t := a.task
		if t.flying > 1 && !a.hedge {
			continue
		}
		t.avoid = n
		other := l.choose(t)
		if other == nil || l.connFor(other) == nil || !l.budget.SpendHedge(l.now-l.born) {
			return
		}
		if t.flying > 1 {
			a.task = nil
			t.flying--
		} else {
			t.stuckAt = n
		}
		t.second.countError(failHedged, n.addr, 1)
		l.send(l.connFor(other), t)
	}
}

// evacuate gives up on a node's attempts, where they can be repeated.
func (l *loop) evacuate(n *node, why string) {
	for a := range l.repeatable(n) {
		l.lose(a, n, why, n.addr)
	}
	n.evacuated = true
}

// losePatience repeats the attempts that are older than Config.Impatience.
func (l *loop) losePatience() {
	if l.cfg.Impatience == 0 || l.phase.Stage != Load {
		return
	}
	for _, c := range l.conns {
		if c == nil {
			continue
		}
		for ; c.abandoned < c.owed.Len() && l.now-c.owed.Nth(c.abandoned).sent > l.cfg.Impatience; c.abandoned++ {
			a := *c.owed.Nth(c.abandoned)
			c.owed.Nth(c.abandoned).task = nil
			l.lose(&a, nil, failImpatient, c.node.addr)
		}
		if l.cfg.HangUp && c.abandoned > 0 {
			l.drop(c)
			l.loseAll(c, failImpatient, c.node.addr)
		}
	}
}
