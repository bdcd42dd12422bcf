package moment

import (
	"math"
	"slices"
	"time"
)

const (
	// nearEnough is how much later a mark may put a tenure's clock than an older one, and still take its place.
	nearEnough = 100 * time.Millisecond
	// mostMarks bounds those of a tenure. It has more than two only if its clock has often stood still.
	mostMarks = 8
)

// mark says that a tenure's clock had reached a reading by some date.
type mark struct {
	reading time.Duration
	// zero is that date less the reading.
	zero time.Duration
	// exact says that the date is late by no more than the network's delay.
	exact bool
}

// covers reports whether m speaks of all the readings that other does, and is as sure.
func (m mark) covers(other mark) bool { return m.reading >= other.reading && (m.exact || !other.exact) }

func (m mark) replaces(other mark) bool { return m.covers(other) && m.zero <= other.zero+nearEnough }

// tenure is what a member knows of one epoch's clock.
type tenure struct {
	epoch uint32
	// states counts those held that name the epoch. A tenure without any only saves an allocation.
	states int32
	// Its marks are in the order in which they came. Mostly there is only the last.
	last    mark
	earlier []mark
	loss    *loss
	anchor  *anchor
}

// newTenure returns one whose mark covers no reading, and gives way to any other.
func newTenure(epoch uint32) tenure {
	return tenure{epoch: epoch, last: mark{reading: -time.Microsecond, zero: math.MaxInt64 / 2}}
}

func (t *tenure) marks(yield func(mark) bool) {
	for _, m := range t.earlier {
		if !yield(m) {
			return
		}
	}
	yield(t.last)
}

func (t *tenure) hasMark(such func(mark) bool) bool {
	return such(t.last) || slices.ContainsFunc(t.earlier, such)
}

// learn reports whether the mark adds anything.
func (t *tenure) learn(m mark) bool {
	if t.hasMark(func(held mark) bool { return held.replaces(m) }) {
		return false
	}
	if t.earlier = slices.DeleteFunc(t.earlier, m.replaces); !m.replaces(t.last) {
		t.earlier = append(t.earlier, t.last)
	}
	if t.last = m; len(t.earlier) == mostMarks {
		t.dropCovered()
	}
	t.dropNeedlessLoss()
	return true
}

// dropCovered can only make some expiries later.
func (t *tenure) dropCovered() {
	for i, m := range t.earlier {
		if t.hasMark(func(other mark) bool { return other != m && other.covers(m) }) {
			t.earlier = slices.Delete(t.earlier, i, i+1)
			return
		}
	}
}

// date returns a date by which the clock had reached a reading, which is now if nothing else is known.
func (t *tenure) date(reading, now time.Duration) (date time.Duration, exact bool) {
	date = now
	for m := range t.marks {
		if m.reading >= reading {
			date, exact = min(date, m.zero+reading), exact || m.exact
		}
	}
	return date, exact
}

// undated returns the readings that have marks, but no exact ones.
func (t *tenure) undated() (s span) {
	for m := range t.marks {
		if s.to = max(s.to, m.reading+time.Microsecond); m.exact {
			s.from = max(s.from, m.reading+time.Microsecond)
		}
	}
	return s
}

// inDoubt reports whether another member might know more.
func (t *tenure) inDoubt() bool {
	s := t.undated()
	return t.states > 0 && !s.empty() && (t.loss == nil || !t.loss.exact || t.loss.join(s) != t.loss.span)
}
