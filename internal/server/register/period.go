package register

import (
	"bytes"
	"time"

	"github.com/regrid/regrid/internal/op"
)

// A count that lasts until a time of day expires by its countdown, like any key. If the clocks step back, that time comes
// again, and the count would start from nothing within its period. So from release.V7 on the absent register keeps the
// ends that it has had, until the clocks are a retry window past them.

// recountRefusal is no Fault, like the other refusals for want of a time.
const recountRefusal = "TRYAGAIN a count with this end may have expired already, but the clocks have stepped back and are yet to reach that end"

// holdsCount reports whether the value looks like the result of an addition, and lasts until a time of day.
func (r *Register) holdsCount() bool {
	return r.expiry.absolute && !r.env.BeforeV7 && r.kind == op.String && (r.loaded || r.chain.size <= op.MaxFloatText && r.load()) &&
		len(r.value) > 0 && len(r.value) <= op.MaxFloatText && len(bytes.TrimLeft(r.value, "-.0123456789")) == 0
}

// lapse removes a value that has expired.
func (r *Register) lapse() {
	var kept expiry
	if r.holdsCount() {
		kept = expiry{ended: r.expiry.deadline, span: r.expiry.span}
	}
	r.remove()
	r.expiry = kept
}

// keepFormerEnds follows the setting of an expiry. A forward step of the clocks is left out of the span, or
// a moment in which they were a year fast would shut the key for a year.
func (r *Register) keepFormerEnds(was *expiry) {
	var last int64
	switch {
	case was.absolute:
		last = clampMillis(was.deadline) + was.shift
	case was.untilForgotten(&r.env) > 0:
		last = clampMillis(was.ended)
	}
	if last != 0 && r.holdsCount() {
		r.expiry.span = max(clampMillis(r.expiry.deadline)-(last-was.span), 0)
	}
}

// refuseRecount is for an addition.
func (r *Register) refuseRecount(o *op.Op) {
	if r.present || o.Expiry != op.ExpireAt || requestedExpiry(o, &r.env).left <= 0 {
		return
	}
	if e := &r.expiry; e.ended-e.span <= o.Millis && o.Millis <= e.ended {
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
