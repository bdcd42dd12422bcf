package admission

import (
	"math"
	"time"
)

// This file admits lone commands: those that come as datagrams. They have no connection in which to wait, so each runs or is refused.

// User returns one who may run so many commands a second. Zero sets no limit.
func (g *Gate) User(name string, rate int, now time.Duration) *User {
	u := g.user(name)
	u.allowance.setRate(now, rate)
	return u
}

// BeginLone stands in for Begin, before some lone commands start or finish. They need no End.
func (w *Worker) BeginLone(now time.Duration) { w.visit = visit{now: now} }

// AdmitLone judges a command that has waited so long for a worker. It never returns Wait.
func (w *Worker) AdmitLone(u *User, size int, unread time.Duration) Verdict {
	l, asked := w.loadOf(u), size+Overhead
	l.asked += asked
	l.unread += float64(asked) * float64(unread)
	switch used := int(w.gate.inFlight.Load()) + w.inFlight; {
	case used >= int(w.gate.limit.Load()):
		return Refuse
	case used >= w.gate.usableWindow() && u.heavyFrom.Load() < math.MaxInt64: // The node is crowded, and the user among its busiest.
		l.denied++
		return Shed
	case !u.allowance.spend(w.now, false):
		return OverRate
	}
	return Run
}

// StartLone counts a request, as Start does.
func (w *Worker) StartLone(u *User, bytes int) { w.add(u, bytes) }

// FinishLone takes it off, as Finish does.
func (w *Worker) FinishLone(u *User, bytes int, took, queued time.Duration) {
	l := w.add(u, -bytes)
	l.finished += bytes
	l.delay += float64(bytes) * float64(took)
	l.queued += float64(bytes) * float64(queued)
}
