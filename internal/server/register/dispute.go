package register

import (
	"cmp"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table/moment"
)

// After a reboot an expiry may have more time left by its countdown than by the time of day. Either the countdown has
// missed the outage, or the wall clocks are wrong. While a member is away that might tell which, the expiry is disputed.
// Between its two ends the key is then overdue: it is neither served nor ended, and commands that must know are refused.
//
// Once no member can tell, it goes by the time of day. But if the wall clocks have stepped since then, or the reboot has undone
// a step, it again has two ends.

const overdueRefusal = "TRYAGAIN the key has expired by the time of day, but not by its countdown, which may have missed an outage"

const disputedRefusal = "TRYAGAIN the key ends before that by the time of day, but after it by its countdown, which may have missed an outage"

// mayEndEitherSide reports whether a time from now, in milliseconds, lies between a disputed expiry's two ends.
func (e *expiry) mayEndEitherSide(millis int64) bool {
	return e.disputed && e.millisLeft() <= millis && millis <= e.left/1000
}

// byTimeOfDay returns the microseconds until a plain expiry's deadline may have passed, and until it surely has.
func (e *expiry) byTimeOfDay(env *Env) (soonest, latest int64) {
	left := (clampMillis(e.deadline)+e.shift+deadlineSlackMillis)*1000 - env.Wall
	return left - env.MayLag - e.doubtAt(env.Wall), left + env.MayLead
}

// doubtAt returns by how many microseconds the shifted deadline may be too late, at some time of day.
func (e *expiry) doubtAt(wall int64) int64 {
	return (e.spread + e.shift - e.shiftAt(wall)) * 1000
}

// weigh takes a plain expiry's countdown that may have missed an outage, and compares it with the time of day.
func (e *expiry) weigh(age moment.Age, env *Env) {
	soonest, latest := e.byTimeOfDay(env)
	step := env.Wall - env.MayLead - age.FirstWall
	if age.FirstWall == 0 || max(step, -step) <= deadlineSlackMillis*1000 {
		step = 0
	}
	if e.stepped = max(step, 0) / 1000; age.Lost {
		soonest, e.left = min(soonest, latest+step-e.doubtAt(env.Wall-step)), min(e.left, latest+max(step, 0))
		if step == 0 && !env.ClocksDisagree() && e.doubtAt(env.Wall) == 0 {
			return
		}
	}
	e.disputed, e.soonest = e.left > soonest, soonest
}

// untilOverdue returns Never if there is no dispute.
func (e *expiry) untilOverdue() time.Duration {
	return (&expiry{set: e.disputed, left: e.soonest}).until()
}

// Overdue reports whether nobody here knows if the register has expired.
func Overdue(s Stored, env Env) bool {
	var h head
	return h.read(&s, &env) && !h.expired() && h.expiry.untilOverdue() == 0
}

func (r *Register) overdue() bool { return r.expiry.disputed && r.expiry.soonest <= 0 }

func (r *Register) needPresence() {
	if r.overdue() {
		r.undated = overdueRefusal
	} else if r.awaitsEnd() {
		r.undated = cmp.Or(r.undated, notYet)
	}
}

// rightEitherWay reports whether an operation may run on a key of which nobody knows if it has expired.
func rightEitherWay(o *op.Op) bool {
	switch o.Code {
	case op.Resolve:
		return true
	case op.Restore: // It replaces the key, or with NX leaves it, as one that an export includes.
		return true
	case op.Joint, op.Multi: // Each of their steps is judged in its turn.
		return o.If == op.Always
	case op.Delete: // as FLUSHALL sends it
		return o.If == op.Always && o.Shape == op.TypeName
	case op.Get: // A dump has the deadline, by which an import goes.
		return o.Shape == op.Floor || o.Shape == op.FloorAndIDs || o.Shape == op.Dump
	case op.Set:
		return o.If == op.Always && o.Expiry != op.KeepExpiry && o.Flags == 0 && o.Tie == op.Untied &&
			(o.Shape == op.OKOrNil || o.Shape == op.Verdict || o.Shape == op.Applied)
	}
	return false
}
