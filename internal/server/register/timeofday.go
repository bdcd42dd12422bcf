package register

import "time"

// While no majority of clocks agrees, whatever needs the time of day is refused. An expiry after a given time does not need it
// yet, so it gets the latest deadline that may be right, and a spread. Once the clocks agree, its countdown narrows that down.
//
// If the clocks then step forward, a deadline would cut its countdown short after a power cut or in a backup. So it gets a shift,
// which clients are not shown. That goes again if they step back, but is never negative, since they may be wrong this time.

const undatedRefusal = "TRYAGAIN no majority of the nodes' clocks agrees on the time of day that this command needs"

// toleranceMillis is by how much a countdown and a deadline may differ under right clocks.
const toleranceMillis = deadlineSlackMillis + maxMarginMicros/1000

// ClocksDisagree reports whether the time of day is too uncertain to go by.
func (e *Env) ClocksDisagree() bool { return e.MayLead+e.MayLag > deadlineSlackMillis*1000 }

func (r *Register) needTimeOfDay() {
	if r.env.ClocksDisagree() {
		r.undated = undatedRefusal
	}
}

// deadline is unixMillis for an operation whose outcome depends on it.
func (r *Register) deadline() int64 {
	switch {
	case r.expiry.token != 0:
		r.needTimeOfDay()
	case r.expiry.spread > 0:
		r.undated = undatedRefusal
	}
	return r.expiry.unixMillis(r.env.Wall)
}

// redate follows a countdown that is sure.
func (e *expiry) redate(env *Env) {
	if e.spread > 0 {
		latest := (env.Wall + env.MayLag + e.left) / 1000
		e.deadline, e.spread, e.outdated = min(max(latest, e.deadline-e.spread), e.deadline), 0, true
	}
	shift := max((env.Wall+e.left)/1000-clampMillis(e.deadline), 0)
	if max(shift-e.shift, e.shift-shift) > toleranceMillis {
		e.shift, e.outdated = clampMillis(shift), true
	}
}

// followStep gives the shift that there was no time or room to store before an outage.
func (e *expiry) followStep(setAt int64, env *Env) {
	if shift := (setAt+e.term.length)/1000 - clampMillis(e.deadline); setAt != 0 && shift-e.shiftAt(env.Wall) > toleranceMillis {
		e.shift = clampMillis(shift)
	}
}

// shiftAt leaves the shift out if the countdown is nearer to the deadline without it, as when a reboot has undone the step.
// That gives only the sooner of two ends: a part of the step may remain, which would pass for a part of the outage.
func (e *expiry) shiftAt(wall int64) int64 {
	if (wall+e.left)/1000-clampMillis(e.deadline) < e.shift/2 {
		return 0
	}
	return e.shift
}

// backupMillis is unixMillis, but keeps the time that is left through steps of the clocks.
// A deadline that the client gave stays as it is, unless the key has outlived it.
func (e *expiry) backupMillis(env *Env) int64 {
	millis := e.unixMillis(env.Wall)
	if e.absolute && millis > (env.Wall+env.MayLag)/1000 {
		return millis
	}
	end := clampMillis(millis) + e.shiftAt(env.Wall)
	if latest := min(clampMillis(millis)+e.shift+e.stepped, (env.Wall+env.MayLag+e.left)/1000); latest > end+deadlineSlackMillis {
		end = latest
	}
	return max(millis, end)
}

// untilStored returns when to seal the state for the sake of its expiry alone, or to see again if that can be done.
func (e *expiry) untilStored(env *Env) time.Duration {
	switch {
	case !e.outdated:
		return Never
	case env.nodeFull():
		return time.Second
	}
	return 0
}
