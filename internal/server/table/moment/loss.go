package moment

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/wire"
)

// Once every member has said that it cannot date some readings exactly, none ever will. Only the time of day can then tell the
// length of the outage. If the wall clocks step afterwards, nobody knows whether they were right before or are right now. So
// members keep the time of day as it first stood running on their monotonic clocks, and pass it on like an age. They
// begin that as soon as a majority is back, since the clocks may step before the last member is.

// leastStep is the least difference between two times of day that counts. Right clocks and the network's delay stay below it.
const leastStep = 750 * time.Millisecond

// span is the readings from one up to, but without, another.
type span struct{ from, to time.Duration }

// join loses nothing, since it is always a tenure's first readings that can be dated, and they only get fewer.
func (s span) join(other span) span {
	switch {
	case other.empty():
		return s
	case s.empty():
		return other
	}
	return span{min(s.from, other.from), max(s.to, other.to)}
}

func (s span) empty() bool { return s.from >= s.to }

// loss is the readings of a tenure's clock that no member can date. It is empty while one has yet to answer.
type loss struct {
	span
	// wallAtZero is the first time of day less the date, in microseconds. Unless it is exact, it has missed another outage.
	wallAtZero int64
	exact      bool
	// step is by how much the wall clocks were last seen to be ahead of it, or behind, which tells it anew after another outage.
	step time.Duration
}

// merge takes another member's, and reports whether that adds anything.
func (l *loss) merge(other loss) bool {
	before := *l
	joined := l.join(other.span)
	if other.exact && (!l.exact || other.wallAtZero < l.wallAtZero-leastStep.Microseconds()) { // The sooner makes keys last.
		*l = other
	} else if !l.exact {
		l.step = max(l.step, other.step)
	}
	l.span = joined
	return *l != before
}

// Presume takes the time of day for the readings that may turn out to be lost. It reports whether that changes anything.
func (b *Book) Presume(now time.Duration, wall int64) (changed bool) {
	for t := range b.tenures {
		if t.inDoubt() && (t.loss == nil || !t.loss.exact) {
			t.presume(now, wall)
			changed = true
		}
	}
	return changed
}

func (t *tenure) presume(now time.Duration, wall int64) {
	if t.loss == nil {
		t.loss = new(loss)
	}
	if !t.loss.exact {
		t.loss.wallAtZero, t.loss.exact = wall-(now+t.loss.step).Microseconds(), true
	}
}

// Settle takes note that every other member has said all that it knows. It reports whether that changes anything.
func (b *Book) Settle(now time.Duration, wall int64) (changed bool) {
	for t := range b.tenures {
		if !t.inDoubt() {
			continue
		}
		if t.presume(now, wall); t.loss.empty() { // No key has gone by it yet, so clocks that were fast leave no trace.
			t.loss.wallAtZero = min(t.loss.wallAtZero, wall-now.Microseconds())
		}
		t.loss.span, changed = t.loss.join(t.undated()), true
	}
	return changed
}

// dropNeedlessLoss is for a tenure that some member could date after all.
func (t *tenure) dropNeedlessLoss() {
	if t.loss != nil && t.loss.empty() && t.undated().empty() {
		t.loss = nil
	}
}

// FollowWall takes the time of day after it has stepped, and reports whether that changes anything.
func (b *Book) FollowWall(now time.Duration, wall int64) (changed bool) {
	for t := range b.tenures {
		if l := t.loss; l != nil && l.exact {
			if step := stepOf(wall - now.Microseconds() - l.wallAtZero); (step - l.step).Abs() > leastStep {
				l.step, changed = step, true
			}
		}
	}
	return changed
}

func stepOf(micros int64) time.Duration {
	return time.Duration(min(max(micros, -longestSpan.Microseconds()), longestSpan.Microseconds())) * time.Microsecond
}

func (l *loss) append(dst []byte, now time.Duration) []byte {
	dst = binary.AppendVarint(appendSpan(appendSpan(dst, l.from), l.to), l.wallAtZero+now.Microseconds())
	return binary.AppendVarint(wire.AppendBool(dst, l.exact), l.step.Microseconds())
}

func readLoss(r *wire.Reader, then time.Duration) loss {
	return loss{span{readSpan(r), readSpan(r)}, r.Varint() - then.Microseconds(), r.Bool(), stepOf(r.Varint())}
}
