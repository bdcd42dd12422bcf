package delta

import (
	"math"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// A large register takes many wants. They work inward from the oldest and the newest
// parts, where nearly all changes are, and the asker stops as soon as its parts have
// the state's hash.

// IDSpan is the IDs of parts with From <= id < To.
type IDSpan struct{ From, To table.Ballot }

// AllIDs covers every part.
var AllIDs = IDSpan{To: table.Ballot{Epoch: math.MaxUint32, Seq: math.MaxUint64}}

// Empty reports whether s covers nothing.
func (s IDSpan) Empty() bool { return !s.From.Less(s.To) }

// The first byte of an IDSpan spares small registers its ends.
const (
	spanOfNone = iota
	spanOfAll
	spanOfSome
)

// Append encodes s.
func (s IDSpan) Append(dst []byte) []byte {
	switch {
	case s.Empty():
		return append(dst, spanOfNone)
	case s == AllIDs:
		return append(dst, spanOfAll)
	}
	return s.To.Append(s.From.Append(append(dst, spanOfSome)))
}

// ReadIDSpan decodes what IDSpan.Append wrote.
func ReadIDSpan(r *wire.Reader) IDSpan {
	switch r.Below(spanOfSome + 1) {
	case spanOfAll:
		return AllIDs
	case spanOfSome:
		return IDSpan{table.ReadBallot(r), table.ReadBallot(r)}
	}
	return IDSpan{}
}

// Want asks for a register's state. Held lists the asker's parts within a span,
// except for those in the gap, which are left for later.
type Want struct {
	Key         []byte
	Within, Gap IDSpan
	Held        []table.Ballot
}

// NewWant asks for what the parts lack within a span.
func NewWant(key []byte, parts *table.Parts, within IDSpan, limits Limits) Want {
	w := Want{Key: key, Within: within}
	parts.Ascend(within.From, func(part table.Part) bool {
		if !part.ID.Less(within.To) {
			return false
		}
		w.Held = append(w.Held, part.ID)
		return len(w.Held) <= limits.Parts
	})
	if len(w.Held) <= limits.Parts {
		return w
	}
	half := limits.Parts / 2
	w.Gap.From, w.Held = w.Held[half], w.Held[:half]
	parts.DescendFrom(within.To, func(part table.Part) bool {
		if part.ID.Less(within.To) {
			w.Gap.To, w.Held = part.ID, append(w.Held, part.ID)
		}
		return len(w.Held) < 2*half
	})
	slices.Reverse(w.Held[half:])
	return w
}

// Append encodes w.
func (w Want) Append(dst []byte) []byte {
	return table.AppendBallots(w.Gap.Append(w.Within.Append(wire.AppendBytes(dst, w.Key))), w.Held)
}

// ReadWant decodes what Want.Append wrote.
func ReadWant(r *wire.Reader) Want {
	return Want{ReadKey(r), ReadIDSpan(r), ReadIDSpan(r), table.ReadBallots(r, nil)}
}

// Supply sets c to a page of the change that brings the asker to the state in a slot.
// It returns the span in which their parts may still differ after that.
func (w Want) Supply(registers *table.Slot, c *table.Change, limits Limits) (left IDSpan) {
	record := registers.Get(w.Key)
	if !record.Live() {
		c.Reset()
		c.Key, c.Removed = w.Key, true
		return IDSpan{}
	}
	record.Describe(c)
	if c.Sum == 0 {
		return IDSpan{}
	}
	d := difference{c, registers.Parts(record), w.Held, limits.Bytes}
	if w.Gap.Empty() {
		return IDSpan{d.cover(w.Within), w.Within.To}
	}
	left = IDSpan{d.cover(IDSpan{w.Within.From, w.Gap.From}), w.Within.To}
	if left.From == w.Gap.From && d.cover(IDSpan{w.Gap.To, w.Within.To}) == w.Within.To {
		left.To = w.Gap.To
	}
	return left
}

// difference fills a change with what leads from the IDs held to the parts.
type difference struct {
	change *table.Change
	parts  *table.Parts
	held   []table.Ballot
	// room is the bytes that may still be added. The last part may overdraw it.
	room int
}

// cover goes through a span for as long as there is room, and returns how far it came.
func (d *difference) cover(span IDSpan) (reached table.Ballot) {
	reached = span.To
	d.parts.Ascend(span.From, func(part table.Part) bool {
		if !part.ID.Less(span.To) {
			return false
		}
		d.dropBelow(part.ID)
		switch {
		case len(d.held) > 0 && d.held[0] == part.ID:
			d.held = d.held[1:]
		case d.room <= 0:
			reached = part.ID
			return false
		default:
			d.change.Add, d.room = append(d.change.Add, part), d.room-len(part.Data)
		}
		return true
	})
	d.dropBelow(reached)
	return reached
}

func (d *difference) dropBelow(id table.Ballot) {
	for len(d.held) > 0 && d.held[0].Less(id) {
		d.change.Drop, d.held = append(d.change.Drop, d.held[0]), d.held[1:]
	}
}
