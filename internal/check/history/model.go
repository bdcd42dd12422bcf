package history

import "time"

// State is what a register holds at one point of a linearization.
type State struct {
	Present bool
	// Version is exact while the register is present and not Blurred. Otherwise
	// it is a lower bound.
	Version uint64
	// Blurred is set after a write whose reply nobody saw.
	Blurred bool
	Value   int64
	// Token is the fencing token of the lease that is held.
	Token uint64
	// Expiry is the earliest time at which the value may vanish. Zero is never.
	Expiry time.Duration
}

// step is the sequential specification: the state after op, and whether op's
// answer fits. Expiry is taken as late as the answers allow.
func (s State) step(op *Op) (State, bool) {
	if next, ok := s.answer(op); ok {
		return next, true
	}
	if s.mayExpireBy(op.Return) {
		return s.absent().answer(op)
	}
	return s, false
}

// guess returns the state after a write with no reply, had it run here.
func (s State) guess(op *Op) State {
	if !s.accepts(&op.Command) && s.mayExpireBy(op.Return) {
		s = s.absent()
	}
	if !s.accepts(&op.Command) {
		return s
	}
	next := s.change(op, s.Version+1)
	next.Blurred = true
	if op.Kind == Renew {
		next.Expiry = s.Expiry // Nobody was promised the extra time.
	}
	return next
}

func (s State) mayExpireBy(t time.Duration) bool { return s.Expiry != 0 && t >= s.Expiry }

func (s State) absent() State { return State{Version: s.Version} }

func (s State) answer(op *Op) (State, bool) {
	if op.Applied {
		next := s.change(op, op.Version)
		return next, s.accepts(&op.Command) && op.Version > s.Version && (!op.showsValue() || op.Seen == next.Value)
	}
	if !s.hasVersion(op.Version) || (op.showsValue() && op.Seen != s.Value) {
		return s, false
	}
	if s.Present {
		s.Version, s.Blurred = op.Version, false
	}
	return s, !s.accepts(&op.Command)
}

// hasVersion reports whether a client could be told that version now.
func (s State) hasVersion(version uint64) bool {
	switch {
	case !s.Present:
		return version == 0
	case s.Blurred:
		return version >= s.Version
	}
	return version == s.Version
}

// accepts reports whether the command would change the register.
func (s State) accepts(c *Command) bool {
	if c.HasIf && !s.hasVersion(c.If) {
		return false
	}
	switch c.Kind {
	case Get:
		return false
	case Add:
		return c.allows(s.Value + c.Value)
	case Del:
		return s.Present
	case Acquire:
		return !s.Present
	case Renew, Release:
		return s.Present && s.Token == c.If
	default:
		return true
	}
}

func (s State) change(op *Op, version uint64) State {
	s.Present, s.Version, s.Blurred = true, version, false
	switch op.Kind {
	case Set:
		s.Value, s.Expiry = op.Value, op.expiry()
	case Add:
		s.Value += op.Value
	case Patch:
		s.Value = s.Value&^op.Mask | op.Value
	case Acquire:
		s.Value, s.Token, s.Expiry = op.Value, op.Version, op.expiry()
	case Renew:
		s.Expiry = max(s.Expiry, op.expiry())
	default:
		return s.absent()
	}
	return s
}

func (o *Op) expiry() time.Duration {
	if o.TTL == 0 {
		return 0
	}
	return o.Call + o.TTL
}
