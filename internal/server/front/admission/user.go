package admission

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/fifo"
)

const (
	// Refusals leave no backlog to judge by, and callers that retry at once look like a flood that goes on.
	// So after refusalSpell the backlog is let grow again.
	refusalSpell = 10 * time.Second
	// Refusing is not free, and a sender that never waits refills its socket at once. So in a sample a user gets up to
	// refusalsEach for each request that it can be served, or cheapRefusals if that is more. Beyond that, TCP slows it.
	refusalsEach, cheapRefusals = 16, 16 << 10
	// bestMemory is about the time for which a rate counts as one that the user can get.
	bestMemory = 2 * time.Second
	// usageSlack keeps a few commands in a row from making a connection heavy.
	usageSlack = 4 * Overhead
)

// demand is what connections want at present. It is in bytes, unless stated.
type demand struct {
	held int
	// active counts those with requests in flight or held back, and wanting those of them whose last command found no room.
	active, wanting int
	// ofWanting is what the latter have in flight.
	ofWanting int
}

func (d *demand) add(other demand, sign int) {
	d.held += sign * other.held
	d.active += sign * other.active
	d.wanting += sign * other.wanting
	d.ofWanting += sign * other.ofWanting
}

// load is what a user asks of the node, or a change in that.
type load struct {
	inFlight int
	demand

	// The rest is for one sample. denied counts the commands that found no room.
	asked, finished, denied int
	// withinLevel is what would have been asked if no connection's usage passed the user's level.
	withinLevel float64
	// These are sums of bytes times a wait: for a worker, for a step, and from request to reply.
	unread, queued, delay float64

	lone   loneLoad
	listed bool // in Worker.changed
}

func (l *load) add(change *load) {
	l.inFlight += change.inFlight
	l.demand.add(change.demand, 1)
	l.asked += change.asked
	l.finished += change.finished
	l.denied += change.denied
	l.withinLevel += change.withinLevel
	l.unread += change.unread
	l.queued += change.queued
	l.delay += change.delay
	l.lone.add(&change.lone)
}

// User is one of those among whom a node's capacity is shared.
type User struct {
	// Name is empty for clients that have not logged in. Index counts users from zero.
	Name  string
	Index int

	// share is what each of its connections may have of a full window.
	share atomic.Int64
	// level is the usage to which all connections would have to be cut to fit what the user gets.
	// One is heavy beyond heavyFrom.
	level, heavyFrom atomic.Int64
	// It copes if it is being served at a crowded node, and can work off its backlog in time.
	overloaded, refusalsSpent, copes atomic.Bool
	allowance                        allowance
	lone                             loneUser
	_                                [64]byte

	load load
	line fifo.Queue[*place]
	// rate is in finished bytes a second, and best the highest of late.
	rate, best float64
	// backlog is all that it is owed. It has had one for behindFor, and that has mostly grown for grownFor.
	backlog             float64
	behindFor, grownFor time.Duration
	// refuseFor is how much longer it is overloaded, and contentFor how long all its commands have found room.
	refuseFor, contentFor time.Duration
}

func newUser(name string, index int) *User {
	u := &User{Name: name, Index: index}
	u.share.Store(calmWindow)
	u.level.Store(Overhead)
	u.heavyFrom.Store(math.MaxInt64)
	return u
}

// add takes a worker's report.
func (u *User) add(change *load) {
	u.load.add(change)
	u.lone.inFlight.Add(int64(change.lone.inFlight))
	if u.load.denied > max(cheapRefusals, int(refusalsEach*u.best*Interval.Seconds()/Overhead)) {
		u.refusalsSpent.Store(true)
	}
}

// measure takes a sample, and reports whether that shows the user to be overloaded.
func (u *User) measure(elapsed time.Duration, p *pacer) (overloaded bool) {
	l := &u.load
	u.refuseFor = max(u.refuseFor-elapsed, 0)
	if u.contentFor += elapsed; l.denied > 0 {
		u.contentFor = 0
	} else if u.contentFor > calmAfter {
		u.refuseFor = 0
	}
	u.rate = smooth(u.rate, l.finished, elapsed)
	u.lone.throttle.measure(l, elapsed)
	if l.finished == 0 {
		return false
	}
	u.best = max(u.rate, u.best*float64(bestMemory)/float64(bestMemory+Interval))
	u.noteBacklog(float64(l.inFlight+l.held)+l.unread/float64(elapsed), p)
	if overloaded = u.isHopeless(p) || l.lone.overflowed; overloaded {
		u.refuseFor, u.contentFor = refusalSpell, 0
	}
	if l.withinLevel > 0 {
		// Connections that ask for the same are all heavy, even if they wait for their replies and so ask for no more than they get.
		fair := min(0.75*float64(l.asked), u.best*elapsed.Seconds())
		u.level.Store(max(int64(float64(u.level.Load())*min(fair/l.withinLevel, 4)), Overhead))
	}
	return overloaded
}

func (u *User) noteBacklog(backlog float64, p *pacer) {
	switch u.behindFor += Interval; {
	case backlog <= max(u.best*p.target().Seconds(), minWindow):
		u.behindFor, u.grownFor = 0, 0
	case backlog > u.backlog+u.backlog/32:
		u.grownFor += Interval
	default:
		u.grownFor = max(u.grownFor-Interval, 0)
	}
	u.backlog = backlog
}

// isHopeless goes by the best rate of late, so a stall leaves a backlog of just its own length. That rate says little
// of a load that has just begun. So a backlog that does not grow, as in a closed loop, must also have stood for long.
func (u *User) isHopeless(p *pacer) bool {
	return (u.grownFor > standsAfter || u.behindFor > p.maxWait) && (p.crowded || u.backlog > float64(p.calmWindow())) && !u.isInTime(p)
}

func (u *User) isInTime(p *pacer) bool { return u.backlog <= u.best*(p.maxWait+2*p.distance).Seconds() }

// rivals is what the users of a node have between them.
type rivals struct {
	highestRate, best float64
	// wanting counts those that want more room, and ofRest is what the others have in flight.
	wanting, ofRest int
	// active counts those that have asked for something.
	active int
}

func (r *rivals) add(u *User) {
	r.highestRate = max(r.highestRate, u.rate)
	r.best += u.best
	if u.load.asked > 0 {
		r.active++
	}
	if u.load.wanting > 0 {
		r.wanting++
	} else {
		r.ofRest += u.load.inFlight
	}
}

// setTerms ends a sample.
func (u *User) setTerms(p *pacer, all rivals, now time.Duration) {
	heavyFrom := int64(math.MaxInt64)
	if p.crowded && u.rate >= 0.75*all.highestRate || u.refuseFor > 0 {
		heavyFrom = u.level.Load() + usageSlack
	}
	u.setLoneTerms(now)
	u.heavyFrom.Store(heavyFrom)
	u.share.Store(int64(u.shareOf(p.window(), all)))
	u.overloaded.Store(u.refuseFor > 0)
	u.refusalsSpent.Store(false)
	u.copes.Store(p.crowded && u.refuseFor == 0 && u.load.finished > 0 && u.isInTime(p))
	u.load = load{inFlight: u.load.inFlight, demand: u.load.demand}
}

// shareOf divides what is left by those who want no more: first among users, and then among this one's connections.
func (u *User) shareOf(window int, all rivals) int {
	l := &u.load
	if l.wanting <= 0 {
		return window / (all.wanting + 1) / max(l.active, 1)
	}
	part := max((window-all.ofRest)/all.wanting, window/(all.wanting+1))
	return max((part-l.inFlight+l.ofWanting)/l.wanting, part/max(l.active, 1))
}
