package register

// While no majority of clocks agrees, whatever needs the time of day is refused. An expiry after a given time does not need it
// yet, so it gets the latest deadline that may be right, and a spread. Once the clocks agree, its countdown narrows that down.

// undatedRefusal is no Fault, since a node of an earlier release may have to pass it on.
const undatedRefusal = "TRYAGAIN no majority of the nodes' clocks agrees on the time of day that this command needs"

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

func (e *expiry) narrow(env *Env) {
	if e.spread > 0 && !e.unsure && !env.ClocksDisagree() {
		byCountdown := (env.Wall + env.MayLag + e.left) / 1000
		e.deadline, e.spread, e.narrowed = min(max(byCountdown, e.deadline-e.spread), e.deadline), 0, true
	}
}
