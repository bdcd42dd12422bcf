package register

import (
	"time"

	"github.com/regrid/regrid/internal/op"
)

// A count that lasts until a time of day expires by its countdown, like any key. If the clocks step back, that time comes
// again, and the count would start from nothing within its period. So from release.V7 on the absent register keeps the
// deadline, until the clocks are a retry window past it.

// recountRefusal is no Fault, like the other refusals for want of a time.
const recountRefusal = "TRYAGAIN a count with this end has expired by its countdown, but the clocks have stepped back and are yet to reach that end"

// lapse removes a value that has expired.
func (r *Register) lapse() {
	var ended int64
	if r.expiry.absolute && !r.env.BeforeV7 && r.loaded && r.parseNumber() {
		ended = r.expiry.deadline
	}
	r.remove()
	r.expiry.ended = ended
}

// refuseRecount is for an addition.
func (r *Register) refuseRecount(o *op.Op) {
	if ended := r.expiry.ended; ended != 0 && !r.present && o.Expiry == op.ExpireAt && o.Millis == ended && requestedExpiry(o, &r.env).left > 0 {
		r.undated = recountRefusal
	}
}

// untilForgotten returns for how long an absent register must stay for the sake of its last count. That is at most a window, since the clocks may be mended.
func (e *expiry) untilForgotten(env *Env) time.Duration {
	if e.ended == 0 {
		return 0
	}
	left := clampMillis(e.ended)*1000 - env.earliest()
	if !env.short() {
		left += env.Window.Microseconds()
	}
	return time.Duration(min(max(left, 0), env.Window.Microseconds())) * time.Microsecond
}
