package register

import (
	"bytes"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table/spans"
)

// A count that lasts until a time of day expires by its countdown, like any key. If the clocks step back, that time comes
// again, and the count would start from nothing within its period. So from release.V7 on the absent register keeps the
// ends that it has had, until the clocks have passed them. Its slot's header then covers them.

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
	case was.ended > (r.env.earliest()-r.env.Window.Microseconds())/1000:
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
	if e := &r.expiry; e.ended-e.span <= o.Millis && o.Millis <= e.ended || r.env.BaseEnded.Has(o.Millis) {
		r.undated = recountRefusal
	}
}

// mayRecount is false if refuseRecount would refuse nothing.
func (r *Register) mayRecount() bool {
	return r.expiry.ended != 0 || r.env.BaseEnded.Last() > r.env.earliest()/1000
}

// ends returns those of an absent register's last count.
func (e *expiry) ends() spans.Set {
	if e.ended <= 0 {
		return ""
	}
	return spans.Of(max(e.ended-e.span, 0), e.ended)
}

// untilForgotten returns for how long an absent register must stay for the sake of its last count. Until the clocks reach
// its end, the slot would refuse other keys' counts with it. That is at most a window, since the clocks may be mended.
func (e *expiry) untilForgotten(env *Env) time.Duration {
	if e.ended == 0 {
		return 0
	}
	return time.Duration(min(max(clampMillis(e.ended)*1000-env.earliest(), 0), env.Window.Microseconds())) * time.Microsecond
}
