package moment

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/wire"
)

// When the wall clocks step forward, every deadline in a head is too soon until its owner has written it anew. That takes
// time and room, and a power cut may come first. So each member stores the step at once, for a whole tenure.

// anchor ties a tenure's clock to the time of day.
type anchor struct {
	// wall is the time of day at which that clock read zero, in Unix microseconds, by the wall clocks as they stood when it read seen.
	wall int64
	seen time.Duration
}

// Anchor takes the time of day for the tenures that are dated exactly. It returns those that this changes, as Append has them.
func (b *Book) Anchor(now time.Duration, wall int64) (changed []byte) {
	for t := range b.tenures {
		zero, exact := t.latestZero()
		if !exact || t.states == 0 || t.loss != nil { // A loss keeps its own account of the steps.
			continue
		}
		a := anchor{wall - (now - zero).Microseconds(), now - zero}
		if t.anchor == nil || max(a.wall-t.anchor.wall, t.anchor.wall-a.wall) > nearEnough.Microseconds() {
			t.anchor = new(a)
			changed = t.append(changed, now)
		}
	}
	return changed
}

// latestZero is that of the exact marks. It makes no key end early, even if the clock has stood still.
func (t *tenure) latestZero() (zero time.Duration, exact bool) {
	for m := range t.marks {
		if m.exact && (!exact || m.zero > zero) {
			zero, exact = m.zero, true
		}
	}
	return zero, exact
}

// learnAnchor takes another member's if that is the later, since this one may have been away when a step was taken back.
func (t *tenure) learnAnchor(other *anchor) bool {
	if other == nil || t.anchor != nil && other.seen <= t.anchor.seen {
		return false
	}
	t.anchor = other
	return true
}

func (a *anchor) append(dst []byte) []byte {
	if dst = wire.AppendBool(dst, a != nil); a == nil {
		return dst
	}
	return appendSpan(binary.AppendVarint(dst, a.wall), a.seen)
}

func readAnchor(r *wire.Reader) *anchor {
	if !r.Bool() {
		return nil
	}
	return &anchor{r.Varint(), readSpan(r)}
}
