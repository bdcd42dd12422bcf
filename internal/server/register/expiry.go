package register

import (
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table"
)

// expiry counts down on the monotonic clock: a head holds the time that was
// left when it was sealed, and each node subtracts the head's age.
type expiry struct {
	set bool
	// left is in microseconds.
	left int64
	// deadline, in Unix milliseconds, stands in for the time that no member could
	// count because all were rebooted. A lease has none, and so ends late instead.
	deadline int64
	// spread is how many milliseconds too late the deadline may be, and shift how many it is too early. Redated,
	// which is not stored, says that the head has other values for these. See timeofday.go.
	spread, shift int64
	redated       bool
	// token is the fencing token of a lease, and zero for a plain expiry.
	token uint64
	// unsure says that left may have missed an outage, at the state whose first ballot is since. Disputed,
	// which is not stored, says that the time of day then gives it less. See dispute.go.
	unsure, disputed bool
	since            table.Ballot
	// margin is the part of left that clients are not shown. It is not stored.
	margin int64
	// sameEnd says that no command has set or renewed it since Open. It is not stored.
	sameEnd bool
}

const (
	// maxMillis, 140,000 years, keeps arithmetic in microseconds from overflowing.
	maxMillis = 1 << 52
	// A lease lasts 1% and 1 ms longer than asked, since the holder's stopwatch
	// may run slower than a node's. NTP slews a clock by at most 0.05%.
	leaseMicrosPerMilli = 1010
	leaseSlackMicros    = 1000
	// An expiry after a given time has the same margin up to this much, so that it stays on time.
	maxMarginMicros = 250_000
	// A deadline counts as passed only this much later. It may have been set by one clock and
	// be judged by another, and even clocks that are right differ. Status notes any that differ by more.
	deadlineSlackMillis = 500
)

func clampMillis(millis int64) int64 { return max(-maxMillis, min(millis, maxMillis)) }

// requestedExpiry returns the plain expiry that an operation asks for.
func requestedExpiry(o *op.Op, env *Env) expiry {
	switch o.Expiry {
	case op.ExpireIn:
		e := expiry{set: true, left: clampMillis(o.Millis) * 1000, deadline: (env.Wall+env.MayLag)/1000 + clampMillis(o.Millis)}
		if env.ClocksDisagree() {
			e.spread = (env.MayLead + env.MayLag) / 1000
		}
		if o.Millis > 0 {
			e.margin = min(leaseExpiry(0, o.Millis).left-e.left, maxMarginMicros)
			e.left += e.margin
		}
		return e
	case op.ExpireAt:
		return expiry{set: true, left: clampMillis(o.Millis)*1000 - (env.Wall - env.MayLead), deadline: o.Millis}
	default:
		return expiry{}
	}
}

func leaseExpiry(token uint64, millis int64) expiry {
	return expiry{set: true, token: token, left: clampMillis(millis)*leaseMicrosPerMilli + leaseSlackMicros}
}

func (e *expiry) age(s *Stored, env *Env) {
	e.left, e.sameEnd = e.left-s.Age.Microseconds(), true
	switch {
	case e.unsure || s.AgeLost || s.AgeAwaited:
		e.weigh(s, env)
	case e.token == 0 && !env.ClocksDisagree():
		e.redate(env)
	}
	if e.token == 0 && e.left > 0 {
		// The margin is what lies beyond the deadline, so an expiry at a time of day has none.
		beyond := e.left - (clampMillis(e.deadline)*1000 - (env.Wall + env.MayLag))
		if e.disputed { // Of two ends, clients are shown the sooner.
			beyond += (e.spread - e.shiftInForce(env)) * 1000
		} else {
			beyond = min(beyond, maxMarginMicros)
		}
		e.margin = max(beyond, 0)
	}
}

// Elapsed is a table.Elapsed.
func Elapsed(earlier, later []byte) (_ time.Duration, ok bool) {
	var a, b head
	if !Timed(earlier) || !Timed(later) || !a.readStored(earlier) || !b.readStored(later) {
		return 0, false
	}
	elapsed := a.expiry.left - b.expiry.left
	return time.Duration(elapsed) * time.Microsecond, elapsed >= 0 && elapsed < Never.Microseconds()/2
}

// Origin is a table.Origin.
func Origin(encoded []byte) table.Ballot {
	var h head
	if len(encoded) == 0 || encoded[0]&hasDoubts != hasDoubts || !h.readStored(encoded) {
		return table.Ballot{}
	}
	return h.expiry.since
}

func (e *expiry) until() time.Duration {
	if !e.set || e.left >= Never.Microseconds()/2 {
		return Never
	}
	return time.Duration(max(e.left, 0)) * time.Microsecond
}

// millisLeft returns -1 if there is no expiry.
func (e *expiry) millisLeft() int64 {
	if !e.set {
		return -1
	}
	return (max(e.left-e.margin, 1) + 999) / 1000
}

// unixMillis returns -1 if there is no expiry.
func (e *expiry) unixMillis(wall int64) int64 {
	switch {
	case !e.set:
		return -1
	case e.token != 0:
		return (wall + e.left) / 1000
	}
	return e.deadline
}

// expire is EXPIRE and its kin, and reports whether it changed anything.
func (r *Register) expire(o *op.Op) bool {
	if !r.present || !r.takesExpiry(o) {
		return false
	}
	r.touch()
	r.setExpiry(o)
	return true
}

func (r *Register) takesExpiry(o *op.Op) bool {
	if o.Expiry == op.KeepExpiry {
		return false
	}
	if !r.expiry.set {
		return o.Expiry != op.NoExpiry && o.Flags&(op.IfExpiring|op.IfLater) == 0
	}
	// Compare on the clock that the client used, so that equal times are equal.
	next, now := o.Millis, r.expiry.millisLeft()
	switch {
	case o.Flags&(op.IfLater|op.IfSooner) == 0:
	case o.Expiry != op.ExpireIn:
		now = r.deadline()
	case r.expiry.mayEndEitherSide(next):
		r.undated = disputedRefusal
	}
	return o.Flags&op.IfLasting == 0 && (o.Flags&op.IfLater == 0 || next > now) && (o.Flags&op.IfSooner == 0 || next < now)
}

// setExpiry ends a write. An expiry in the past deletes the register.
func (r *Register) setExpiry(o *op.Op) {
	if !r.takesExpiry(o) {
		return
	}
	r.expiry = requestedExpiry(o, &r.env)
	switch e := &r.expiry; {
	case !e.set:
	case e.left <= 0:
		r.clear()
	case o.Expiry == op.ExpireAt:
		r.needTimeOfDay()
	}
}
