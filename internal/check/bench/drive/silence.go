//go:build linux

package drive

import (
	"iter"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

// longestCheck is the most time between two checks of a link, which also find its impatient and its expired tasks.
const longestCheck = 4 * time.Millisecond

// watchdog measures a link's silence while it has something to wait for.
type watchdog struct {
	// checkAt is when its next check is due.
	checkAt time.Duration
	// quiet is the time of the checks since the node was last heard, and heard says that it has been since the last.
	quiet time.Duration
	heard bool
	// evacuated says that it has been sent nothing since its attempts were given up.
	evacuated bool
}

// check is void if its link has since been given a later one.
type check struct {
	link *link
	at   time.Duration
}

func (k *link) idle() bool { return k.owed() == 0 && k.backlog.Len() == 0 }

func (l *loop) checkInterval() time.Duration {
	return min(l.cfg.Silence/routing.SilenceChecks+1, longestCheck)
}

// startWatchdog comes before a link is given something to wait for.
func (l *loop) startWatchdog(k *link) {
	if k.idle() {
		k.watchdog = watchdog{}
		l.checkLater(k)
	}
}

func (l *loop) checkLater(k *link) {
	k.checkAt = l.now + l.checkInterval()
	l.checks.Push(check{k, k.checkAt})
}

func (l *loop) hear(k *link) {
	if k.quiet > 0 {
		k.patience.Heard(k.quiet, l.now)
	}
	k.quiet, k.heard = 0, true
	k.setDown(false)
}

// runChecks looks at the links whose check is due.
func (l *loop) runChecks() {
	for l.checks.Len() > 0 && l.checks.Nth(0).at <= l.now {
		due := l.checks.Pop()
		k := due.link
		if k.checkAt != due.at || k.idle() {
			continue
		}
		l.checkLater(k)
		if !k.heard {
			k.quiet += l.checkInterval()
			l.actOnSilence(k)
		}
		k.heard = false
		l.losePatience(k.conn)
		l.drain(k)
	}
}

// deadAfter is the silence that closes a connection. Preloading, whose writes have no ids, waits for as long as it may.
func (l *loop) deadAfter() time.Duration {
	longest := max(l.timeout(), routing.LongestPatience)
	if l.phase.Stage != Load {
		return longest
	}
	return min(longest, l.cfg.Silence+routing.DeadAfter)
}

// actOnSilence does as the Go client does.
func (l *loop) actOnSilence(k *link) {
	if k.conn != nil && k.quiet >= l.deadAfter() {
		l.broken(k.conn, errNoReply)
		return
	}
	if k.quiet < k.patience.Limit(l.cfg.Silence, l.now) {
		return
	}
	k.lost()
	if !k.client.anyUp() {
		return
	}
	l.reroute(k)
	if k.quiet >= max(l.cfg.Silence, routing.LongestPatience) {
		l.evacuate(k)
	} else {
		l.hedge(k)
	}
}

// repeatable lists the attempts on a link that are awaited and safe to send twice.
func (k *link) repeatable() iter.Seq[*attempt] {
	return func(yield func(*attempt) bool) {
		if k.evacuated {
			return
		}
		for i := range k.owed() {
			if a := k.conn.owed.Nth(i); a.awaited() && a.task.idempotent() && !yield(a) {
				return
			}
		}
	}
}

// hedge repeats a silent link's attempts elsewhere, as far as the client's budget allows. A task
// keeps its first attempt and its latest hedge.
func (l *loop) hedge(k *link) {
	for a := range k.repeatable() {
		t := a.task
		if t.flying > 1 && !a.hedge {
			continue
		}
		t.avoid = k
		other := l.choose(k.client, t.op.Slot, k)
		if other == nil || other.down || !l.hasRoom(other.conn) || !k.client.budget.SpendHedge(l.age()) {
			return
		}
		if t.flying > 1 {
			a.task = nil
			t.flying--
		} else {
			t.stuckAt = k
		}
		t.second.countError(failHedged, k.node.addr, 1)
		l.send(other.conn, t)
	}
}

// evacuate gives up on a silent link's attempts, where they can be repeated.
func (l *loop) evacuate(k *link) {
	owed := k.owed()
	for a := range k.repeatable() {
		l.lose(a, k, failSilent, k.node.addr)
	}
	k.evacuated = k.owed() == owed
}

// losePatience repeats a connection's attempts that are older than Config.Impatience.
func (l *loop) losePatience(c *conn) {
	if l.cfg.Impatience == 0 || l.phase.Stage != Load || c == nil {
		return
	}
	overdue := func() bool {
		return c.abandoned < c.owed.Len() && l.now-c.owed.Nth(c.abandoned).sent > l.cfg.Impatience
	}
	if l.cfg.HangUp && overdue() {
		l.hangUp(c)
		l.loseAll(c, nil, failImpatient, c.link.node.addr)
		return
	}
	for ; overdue(); c.abandoned++ {
		var avoid *link
		if l.depth == 1 { // The repeat would wait for its own first attempt.
			avoid = c.link
		}
		l.lose(c.owed.Nth(c.abandoned), avoid, failImpatient, c.link.node.addr)
	}
}
