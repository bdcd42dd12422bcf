package admission

import "time"

const (
	// An overloaded user is asked for as many lone calls as keep aimedWait of them in line, and to make up for any
	// difference in correctIn. That is slow enough for hints that take a few samples to act.
	aimedWait, correctIn = patience / 2, 2 * patience
	// leastRefusals is how many of a user's lone calls may be told that they are shed in a sample, if fewer are served.
	leastRefusals = 64
)

// loneLoad is the part of a load that is about lone calls.
type loneLoad struct {
	// inFlight is a change, in bytes.
	inFlight int
	// wanted counts the calls that have come, and those that their senders have held back for each.
	wanted   float64
	finished int
	// bySenders is the sum, over those, of what their senders have lately wanted.
	bySenders float64
	// overflowed says that a call has found no time or no memory in which to wait.
	overflowed bool
}

func (l *loneLoad) add(change *loneLoad) {
	l.wanted += change.wanted
	l.finished += change.finished
	l.bySenders += change.bySenders
	l.overflowed = l.overflowed || change.overflowed
}

// throttle works out the share of an overloaded user's lone calls that its clients should hold back.
//
// A small client hears from a node a few times a second, so most act on an old share. But each call says which, so the node knows
// what all of them want. The share is what it can serve of that, and does not depend on how soon earlier ones take effect.
type throttle struct {
	// wanted is in calls a second, and served is how many of them can be.
	wanted, served float64
	// typical is how many the sender of a wanted call has lately wanted, on average.
	typical float64
	// on lasts from when calls of an overloaded user wait, until all that are wanted can be served.
	on bool
}

func (t *throttle) measure(l *load, elapsed time.Duration) {
	t.wanted = smooth(t.wanted, int(l.lone.wanted), elapsed)
	if l.lone.wanted > 0 {
		t.typical += (l.lone.bySenders/l.lone.wanted - t.typical) / 4
	}
	// Neither a stall nor a lack of calls shows that fewer can be served.
	if served := smooth(t.served, l.lone.finished, elapsed); served > t.served || l.lone.finished > 0 && l.denied > 0 {
		t.served = served
	}
}

// shed is in 256ths, given how many calls wait.
func (t *throttle) shed(waiting int64) uint32 {
	aimed := t.served * aimedWait.Seconds()
	allowed := t.served + (aimed-min(float64(waiting), 2*aimed))/correctIn.Seconds()
	if allowed >= t.wanted {
		return 0
	}
	return uint32(min(256*(1-allowed/t.wanted), 255))
}

// setLoneTerms follows a sample.
func (u *User) setLoneTerms() {
	l, t, waiting := &u.lone, &u.lone.throttle, u.lone.waiting.Load()
	var shed uint32
	if t.on = u.refuseFor > 0 && waiting > 0 || t.on && t.wanted > t.served; t.on {
		shed = t.shed(waiting)
		u.refuseFor, u.contentFor = refusalSpell, 0 // What is held back is a backlog that the node cannot see.
	}
	l.shed.Store(shed)
	l.typical.Store(uint32(t.typical))
	// A refusal brings its sender the share, but costs a third as much as an answer.
	l.refusals.Store(max(int64(t.served*Interval.Seconds()), leastRefusals))
}
