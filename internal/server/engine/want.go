package engine

import (
	"math"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file has the means by which one node asks another for a register's state.
// Both the question and the answer are bounded, so a large register takes many.
// They work inward from the oldest and the newest parts, where nearly all changes
// are, and the asker stops as soon as its parts have the state's hash.

// idSpan is the IDs of parts with from <= id < to.
type idSpan struct{ from, to table.Ballot }

var allIDs = idSpan{to: table.Ballot{Epoch: math.MaxUint32, Seq: math.MaxUint64}}

func (s idSpan) empty() bool { return !s.from.Less(s.to) }

// The first byte of an idSpan spares small registers its ends.
const (
	spanOfNone = iota
	spanOfAll
	spanOfSome
)

func (s idSpan) append(dst []byte) []byte {
	switch {
	case s.empty():
		return append(dst, spanOfNone)
	case s == allIDs:
		return append(dst, spanOfAll)
	}
	return s.to.Append(s.from.Append(append(dst, spanOfSome)))
}

func readIDSpan(r *wire.Reader) idSpan {
	switch r.Below(spanOfSome + 1) {
	case spanOfAll:
		return allIDs
	case spanOfSome:
		return idSpan{table.ReadBallot(r), table.ReadBallot(r)}
	}
	return idSpan{}
}

// want asks for a register's state. Held lists the asker's parts within a span,
// except for those in the gap, which are left for later.
type want struct {
	key         []byte
	within, gap idSpan
	held        []table.Ballot
}

// wantFor asks, under an epoch, for what is missing here or in the slot's draft.
func (n *Node) wantFor(s *slot, key []byte, epoch uint32) want {
	w, parts := want{key: key, within: allIDs}, s.registers.Parts(s.registers.Get(key))
	if s.registers.Draft().For(key) {
		if parts = s.registers.DraftParts(); s.copying.epoch == epoch && !s.copying.left.empty() {
			w.within = s.copying.left
		}
	}
	w.held = idsOf(parts, w.within, n.limits.PageParts+1)
	if len(w.held) <= n.limits.PageParts {
		return w
	}
	half := n.limits.PageParts / 2
	w.gap.from, w.held = w.held[half], w.held[:half]
	parts.DescendFrom(w.within.to, func(part table.Part) bool {
		if part.ID.Less(w.within.to) {
			w.gap.to, w.held = part.ID, append(w.held, part.ID)
		}
		return len(w.held) < 2*half
	})
	slices.Reverse(w.held[half:])
	return w
}

// idsOf returns the first IDs within a span.
func idsOf(parts *table.Parts, within idSpan, most int) (ids []table.Ballot) {
	parts.Ascend(within.from, func(part table.Part) bool {
		if !part.ID.Less(within.to) {
			return false
		}
		ids = append(ids, part.ID)
		return len(ids) < most
	})
	return ids
}

func (w want) append(dst []byte) []byte {
	return table.AppendBallots(w.gap.append(w.within.append(wire.AppendBytes(dst, w.key))), w.held)
}

func readWant(r *wire.Reader) want {
	return want{readKey(r), readIDSpan(r), readIDSpan(r), table.ReadBallots(r, nil)}
}

// supply returns a page of the change that brings the sender of w to the state held
// here, and the span in which their parts may still differ after it.
func (n *Node) supply(s *slot, w want) (c *table.Change, left idSpan) {
	record := s.registers.Get(w.key)
	if !record.Live() {
		return n.tombstone(w.key), idSpan{}
	}
	c = &n.change
	if record.Describe(c); c.Sum == 0 {
		return c, idSpan{}
	}
	d := difference{c, s.registers.Parts(record), w.held, n.limits.PageBytes}
	if w.gap.empty() {
		return c, idSpan{d.cover(w.within), w.within.to}
	}
	left = idSpan{d.cover(idSpan{w.within.from, w.gap.from}), w.within.to}
	if left.from == w.gap.from && d.cover(idSpan{w.gap.to, w.within.to}) == w.within.to {
		left.to = w.gap.to
	}
	return c, left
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
func (d *difference) cover(span idSpan) (reached table.Ballot) {
	reached = span.to
	d.parts.Ascend(span.from, func(part table.Part) bool {
		if !part.ID.Less(span.to) {
			return false
		}
		switch d.dropBelow(part.ID); {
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
