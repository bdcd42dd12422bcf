package admission

import (
	"sync/atomic"
	"time"
)

const (
	// An overloaded user is asked for as many lone calls as keep aimedWait of them in line, and to make up for any
	// difference in correctIn. That is slow enough for hints that take a few samples to act.
	aimedWait, correctIn = patience / 2, 2 * patience
	// leastRefusals is how many of a user's lone calls may be told that they are shed in a sample, if fewer are served.
	leastRefusals = 64
	// hintMemory is a little more than the time for which a client acts on a hint.
	hintMemory = 1250 * time.Millisecond
)

// loneLoad is the part of a load that is about lone calls.
type loneLoad struct {
	// inFlight is a change, in bytes.
	inFlight int
	// wanted counts the calls that have come, and those that their senders have held back for each.
	wanted   float64
	finished int
	// overRate counts those that were refused for the user's rate.
	overRate int
	// bySenders is the sum, over those, of what their senders have lately wanted.
	bySenders float64
	// overflowed says that a call has found no time or no memory in which to wait.
	overflowed bool
}

func (l *loneLoad) add(change *loneLoad) {
	l.wanted += change.wanted
	l.finished += change.finished
	l.overRate += change.overRate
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
	// on lasts from when calls of an overloaded user wait, until all that are wanted can be served, or all that its rate allows.
	on bool
	// floods lasts from when a user's rate refuses many calls, until it would refuse few of all that are wanted.
	floods bool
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
	return t.shedFor(t.served + (aimed-min(float64(waiting), 2*aimed))/correctIn.Seconds())
}

func (t *throttle) shedFor(allowed float64) uint32 {
	if allowed >= t.wanted {
		return 0
	}
	return uint32(min(256*(1-allowed/t.wanted), 255))
}

// shedOverRate keeps a user's refused calls and their retries from filling the socket that all share. Some still come, and learn why.
func (t *throttle) shedOverRate(refused int, gap time.Duration) uint32 {
	allowed := 1/gap.Seconds() + leastRefusals/Interval.Seconds()
	if t.floods = gap > 0 && (refused > leastRefusals || t.floods && t.wanted > allowed); !t.floods {
		return 0
	}
	return t.shedFor(allowed)
}

// peak is the highest share of the last one or two hintMemory. Only note needs the Gate's lock.
type peak struct {
	highest     atomic.Uint32
	last, fresh uint32
	since       time.Duration
}

func (p *peak) note(shed uint32, now time.Duration) {
	if passed := now - p.since; passed >= 2*hintMemory {
		p.last, p.fresh, p.since = 0, 0, now
	} else if passed >= hintMemory {
		p.last, p.fresh, p.since = p.fresh, 0, now
	}
	p.fresh = max(p.fresh, shed)
	p.highest.Store(max(p.last, p.fresh))
}

func (p *peak) cap(shed uint8) uint8 { return min(shed, uint8(p.highest.Load())) }

// setLoneTerms follows a sample.
func (u *User) setLoneTerms(now time.Duration) {
	l, t, waiting, overRate := &u.lone, &u.lone.throttle, u.lone.waiting.Load(), u.load.lone.overRate
	var shed uint32
	getsItsRate := overRate > 0 && waiting == 0
	if t.on = u.refuseFor > 0 && waiting > 0 || t.on && t.wanted > t.served && !getsItsRate; t.on {
		shed = t.shed(waiting)
		u.refuseFor, u.contentFor = refusalSpell, 0 // What is held back is a backlog that the node cannot see.
	}
	l.askedForLoad.note(shed, now)
	shed = max(shed, t.shedOverRate(overRate, time.Duration(u.allowance.gap.Load())))
	l.asked.note(shed, now)
	l.shed.Store(shed)
	l.typical.Store(uint32(t.typical))
	// A refusal brings its sender the share, but costs a third as much as an answer.
	l.refusals.Store(max(int64(t.served*Interval.Seconds()), leastRefusals))
}
