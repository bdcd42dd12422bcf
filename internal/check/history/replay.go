package history

import (
	"fmt"
	"slices"
	"time"
)

// replayer runs a hot register's operations in version order. Where a reply
// does not follow from the one before, open writes must make up the difference.
type replayer struct {
	state State
	open  []*Op
	// An open write that fills the present gap ran between these two times.
	after, before time.Duration
}

func replay(before State, chain []*Op, e *effects) (Carry, error) {
	r := replayer{state: before, open: e.open}
	steps := append(absentReads(e.known), chain...)
	deadlines := earliestReturns(steps)
	for i, op := range steps {
		r.before = deadlines[i]
		if !r.run(op) {
			detail := fmt.Sprintf("the last reply does not follow from %+v", r.state)
			return Carry{}, breach(Linearizable, detail, steps[max(i-2, 0):i+1]...)
		}
		if op.Version == 0 && len(chain) > 0 && op.Call > deadlines[len(steps)-len(chain)] {
			return Carry{}, breach(Linearizable, "a register that had been written was found absent", op)
		}
		r.after = max(r.after, op.Call)
	}
	return Carry{State: r.state, Open: stillOpen(r.open)}, nil
}

// absentReads are the operations that came before the register's first write.
func absentReads(known []*Op) []*Op {
	var absent []*Op
	for _, op := range known {
		if op.Version == 0 {
			absent = append(absent, op)
		}
	}
	return absent
}

// earliestReturns gives, for each step, the first return of it or a later step.
func earliestReturns(steps []*Op) []time.Duration {
	times := make([]time.Duration, len(steps))
	earliest := never
	for i, op := range slices.Backward(steps) {
		earliest = min(earliest, op.Return)
		times[i] = earliest
	}
	return times
}

func (r *replayer) run(op *Op) bool {
	next, ok := r.state.step(op)
	if !ok && op.Version > r.state.Version && r.bridge(op) {
		next, ok = r.state.step(op)
	}
	if ok {
		r.state = next
	}
	return ok
}

// bridge applies the open writes that lead to the state that op met.
func (r *replayer) bridge(op *Op) bool {
	switch {
	case len(r.open) == 0:
		return false
	case r.open[0].Kind == Add && op.Applied:
		return r.bridgeAdds(op.Seen - op.Value - r.state.Value)
	case r.open[0].Kind == Add:
		return r.bridgeAdds(op.Seen - r.state.Value)
	case op.Kind == Get:
		return r.take(op.Seen)
	}
	// A compare met a version that nobody read. Some open set made it, and as it
	// is not known which, none is used up.
	r.state.Present, r.state.Blurred = true, true
	r.state.Version++
	return slices.ContainsFunc(r.open, r.fits)
}

func (r *replayer) bridgeAdds(gap int64) bool {
	if gap == 0 {
		return r.take(1) && r.take(-1)
	}
	for step := max(-1, min(gap, 1)); gap != 0; gap -= step {
		if !r.take(step) {
			return false
		}
	}
	return true
}

func (r *replayer) fits(write *Op) bool { return write.Call <= r.before && write.Return >= r.after }

// take applies and uses up an open write of that value. It prefers the one
// whose chance ends first, which leaves the most for later gaps.
func (r *replayer) take(value int64) bool {
	best := -1
	for i, write := range r.open {
		if write.Value == value && r.fits(write) && (best < 0 || write.Return < r.open[best].Return) {
			best = i
		}
	}
	if best < 0 {
		return false
	}
	r.state = r.state.change(r.open[best], r.state.Version+1)
	r.state.Blurred = true
	r.open = slices.Delete(r.open, best, best+1)
	return true
}
