package register

import (
	"time"

	"github.com/regrid/regrid/internal/op"
)

// After a reboot an expiry may have more time left by its countdown than by the time of day. Either the countdown has
// missed the outage, or the wall clocks are wrong. While a member is away that might tell which, the expiry is disputed.
// Between its two ends the key is then overdue: it is neither served nor ended, and commands that must know are refused.
//
// A change takes the place of the state that the absent member could have dated, so its head keeps the dispute for good.

// overdueRefusal is no Fault, since a node of an earlier release may have to pass it on.
const overdueRefusal = "TRYAGAIN the key has expired by the time of day, but not by its countdown, which may have missed an outage"

const disputedRefusal = "TRYAGAIN the key ends before that by the time of day, but after it by its countdown, which may have missed an outage"

// mayEndEitherSide reports whether a time from now, in milliseconds, lies between a disputed expiry's two ends.
func (e *expiry) mayEndEitherSide(millis int64) bool {
	return e.disputed && e.millisLeft() <= millis && millis <= e.left/1000
}

// byTimeOfDay returns the microseconds until a plain expiry's deadline has surely passed.
func (e *expiry) byTimeOfDay(env *Env) int64 {
	return (clampMillis(e.deadline)+deadlineSlackMillis)*1000 - (env.Wall - env.MayLead)
}

// weigh compares a plain expiry's countdown with the time of day, if the state's age is not known.
func (e *expiry) weigh(s *Stored, env *Env) {
	switch byDay := e.byTimeOfDay(env); {
	case e.left <= byDay:
	case s.AgeLost:
		e.left, e.disputed = byDay, false
	case s.AgeAwaited:
		e.disputed = true
	}
}

// untilOverdue returns Never if there is no dispute.
func (e *expiry) untilOverdue(env *Env) time.Duration {
	if !e.disputed {
		return Never
	}
	return (&expiry{set: true, left: e.byTimeOfDay(env)}).until()
}

func (r *Register) overdue() bool { return r.expiry.untilOverdue(&r.env) == 0 }

// rightEitherWay reports whether an operation may run on a key of which nobody knows if it has expired.
func rightEitherWay(o *op.Op) bool {
	switch o.Code {
	case op.Resolve:
		return true
	case op.Get: // A dump has the deadline, by which an import goes.
		return o.Shape == op.Floor || o.Shape == op.FloorAndIDs || o.Shape == op.Dump
	case op.Set:
		return o.If == op.Always && o.Expiry != op.KeepExpiry && o.Flags == 0 && (o.Shape == op.OKOrNil || o.Shape == op.Verdict)
	}
	return false
}
