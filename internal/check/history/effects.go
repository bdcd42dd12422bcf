package history

import (
	"cmp"
	"slices"
)

// effects is a segment with each id's attempts folded into one operation, and
// with everything left out that surely did nothing.
type effects struct {
	// known have results. They are sorted by connection and place on it.
	known []*Op
	// open are writes that took effect at most once between Call and Return.
	open []*Op
	// closing is the read that ends the segment.
	closing *Op
}

func effectsOf(s *Segment) (*effects, error) {
	e := &effects{closing: &s.Ops[len(s.Ops)-1], known: make([]*Op, 0, len(s.Ops))}
	var attempts []*Op
	for i := range s.Ops {
		if op := &s.Ops[i]; op.ID != 0 {
			attempts = append(attempts, op)
		} else {
			e.add(op)
		}
	}
	slices.SortFunc(attempts, func(a, b *Op) int { return cmp.Compare(a.ID, b.ID) })
	for len(attempts) > 0 {
		n := 1
		for n < len(attempts) && attempts[n].ID == attempts[0].ID {
			n++
		}
		if err := e.addID(attempts[:n]); err != nil {
			return nil, err
		}
		attempts = attempts[n:]
	}
	slices.SortFunc(e.known, byPlace)
	e.fence()
	for i := range s.Before.Open {
		e.open = append(e.open, &s.Before.Open[i])
	}
	return e, nil
}

func byPlace(a, b *Op) int {
	return cmp.Compare(uint64(a.Conn)<<32|uint64(a.Seq), uint64(b.Conn)<<32|uint64(b.Seq))
}

func (e *effects) add(op *Op) {
	switch {
	case op.Outcome == OK:
		e.known = append(e.known, op)
	case op.Open() && op.Kind != Get:
		open := *op
		open.Return = never
		e.open = append(e.open, &open)
	}
}

// addID folds the attempts of one id. The operation ran after the first attempt
// that was not refused, and before the first result.
func (e *effects) addID(attempts []*Op) error {
	final, err := finalAnswer(attempts)
	if err != nil {
		return err
	}
	if final != nil && (final.Earlier || final.Outcome == NotApplied) {
		return nil
	}
	first, candidates := firstCandidate(attempts)
	if first == nil {
		if final != nil {
			return breach(TrueRefusal, "an id has a result, but each of its attempts was refused", attempts...)
		}
		return nil
	}
	if len(attempts) == 1 {
		e.add(first)
		return nil
	}
	folded := *first
	if final != nil {
		folded.Answer, folded.Return = final.Answer, final.Return
	}
	if folded.Return < folded.Call {
		return breach(TrueRefusal, "an id had its result while all attempts so far were refused", attempts...)
	}
	if candidates > 1 {
		folded.Conn = 0 // Any of them may have been the one that ran.
	}
	e.add(&folded)
	return nil
}

// finalAnswer returns the first attempt that settled the id, if any, and checks
// that the others agree with it.
func finalAnswer(attempts []*Op) (*Op, error) {
	var final *Op
	for _, op := range attempts {
		switch {
		case op.Outcome == Expired && !op.MayExpire:
			return nil, breach(KeptReceipt, "a recent id was called expired", attempts...)
		case !op.Settled():
		case final != nil && final.Answer != op.Answer:
			return nil, breach(AtMostOnce, "one id got two different answers", final, op)
		case final == nil || op.Return < final.Return:
			final = op
		}
	}
	return final, nil
}

// firstCandidate returns the earliest attempt that may have run the operation,
// and how many may have.
func firstCandidate(attempts []*Op) (first *Op, count int) {
	for _, op := range attempts {
		if op.Resolve || (op.Outcome != OK && !op.Open()) {
			continue
		}
		count++
		if first == nil || op.Call < first.Call {
			first = op
		}
	}
	return first, count
}

// fence ends the chances of an open write when a later command of its
// connection has a result, since it may not take effect behind that command.
func (e *effects) fence() {
	for _, open := range e.open {
		i, _ := slices.BinarySearchFunc(e.known, open, byPlace)
		if open.Conn != 0 && i < len(e.known) && e.known[i].Conn == open.Conn {
			open.Return = e.known[i].Return
		}
	}
}

// stillOpen copies the writes that may take effect in a later segment.
func stillOpen(open []*Op) []Op {
	var kept []Op
	for _, op := range open {
		if op.Return == never {
			kept = append(kept, *op)
		}
	}
	return kept
}
