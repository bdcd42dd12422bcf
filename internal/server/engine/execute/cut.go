package execute

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file keeps the cuts under which backups read; see op.BeginCut. Before an operation on several keys first
// changes one, the owner sets all their states aside, and the cut shows those from then on. So it shows every such
// operation from before it began, and no part of a later one. Writes to one key know nothing of it.
// A collection that is read in pages is set aside too, so that all of them are of one state.

const (
	// A cut ends with its tenure, or when it has not been used for cutRest.
	cutRest = time.Minute
	// mostCuts bounds a slot's. Another replaces the oldest.
	mostCuts = 4
	// leastCutBytes is what one may set aside however full the memory is.
	leastCutBytes = 64 << 10
	// mirroredBytes is what a mirror takes for each part that it shares, with the directory.
	mirroredBytes = 96
)

type cut struct {
	id     uint64
	usedAt time.Duration
	// aside has a tombstone for a key that had no record.
	aside table.Slot
	// taken is the memory that it took to set them aside. The mirrored keys take more as their originals change.
	taken    int64
	mirrored [][]byte
}

func (c *cut) bytes() int64 {
	total := c.taken
	for _, key := range c.mirrored {
		total += c.aside.Parts(c.aside.Get(key)).Inherited()
	}
	return total
}

type cutKeeper struct {
	// tenures are all that have cuts.
	tenures []*tenure
	reader  register.Register
}

// view is a slot as a cut shows it, or without one as it is.
type view struct {
	slot *paxos.Slot
	cut  *cut
}

// hides reports whether the view has another state for a key than the slot.
func (v view) hides(key []byte) bool { return v.cut != nil && v.cut.aside.Get(key) != nil }

func (x *Executor) storedIn(v view, key []byte) register.Stored {
	registers := v.slot.Registers()
	if v.hides(key) {
		registers = &v.cut.aside
	}
	return x.stored(v.slot, key, registers.Get(key))
}

// useCut returns nil if the cut has ended.
func (x *Executor) useCut(t *tenure, id uint64) *cut {
	for _, c := range t.cuts {
		if c.id == id {
			c.usedAt = x.Clock.Now
			return c
		}
	}
	return nil
}

// applyToCut reports false for an operation that has nothing to do with one.
func (x *Executor) applyToCut(t *tenure, o *forward.Operation) bool {
	var asked op.Op
	switch {
	case !asked.Decode(o.Op):
		return false
	case asked.Shape == op.Dump && asked.Token != 0:
		x.dumpUnderCut(t, *o, asked)
	case asked.Shape == op.Floor && asked.Number == op.BeginCut && !x.oldExpiries:
		x.answer(t, o, op.AppendInt(op.AppendArray(nil, 1), int64(x.beginCut(t))))
	case asked.Shape == op.Floor && asked.Number == op.EndCut:
		x.endCuts(t, func(c *cut) bool { return c.id == asked.Token })
		x.answer(t, o, op.AppendOK(nil))
	default:
		return false
	}
	return true
}

func (x *Executor) beginCut(t *tenure) (id uint64) {
	x.sealAll()
	if len(t.cuts) == mostCuts {
		oldest := t.cuts[0]
		x.endCuts(t, func(c *cut) bool { return c == oldest })
	} else if len(t.cuts) == 0 {
		x.cuts.tenures = append(x.cuts.tenures, t)
	}
	id = 1 + x.Random.Uint64N(op.MaxRestoredVersion)
	t.cuts = append(t.cuts, &cut{id: id, usedAt: x.Clock.Now, aside: x.Node.Table.NewAside()})
	t.leader.Slot().Dates().Pin(true) // What is set aside may be the last to name a tenure.
	return id
}

func (x *Executor) endCuts(t *tenure, ends func(*cut) bool) {
	if len(t.cuts) == 0 {
		return
	}
	t.cuts = slices.DeleteFunc(t.cuts, func(c *cut) bool {
		ended := ends(c)
		if ended {
			c.aside.Clear()
		}
		return ended
	})
	if len(t.cuts) == 0 {
		t.leader.Slot().Dates().Pin(false)
		x.cuts.tenures = slices.DeleteFunc(x.cuts.tenures, func(listed *tenure) bool { return listed == t })
	}
}

func (x *Executor) tickCuts() {
	for i := len(x.cuts.tenures) - 1; i >= 0; i-- {
		x.endCuts(x.cuts.tenures[i], func(c *cut) bool {
			return x.Clock.Now-c.usedAt >= cutRest || len(c.mirrored) > 0 && !x.cutMayTake(c, 0)
		})
	}
}

// setAside precedes a change to a key. A cut that has no room for it ends.
func (x *Executor) setAside(t *tenure, key []byte, needs func(*cut) bool) {
	x.endCuts(t, func(c *cut) bool { return c.aside.Get(key) == nil && needs(c) && !x.keepState(t, c, key) })
}

// cutMayTake lets no cut have more memory than it leaves free.
func (x *Executor) cutMayTake(c *cut, more int64) bool {
	return c.bytes()+2*more <= max(x.MemoryLimit-x.memoryUse().Total, leastCutBytes)
}

// keepState gives a cut a key's sealed state, if it has the room.
func (x *Executor) keepState(t *tenure, c *cut, key []byte) (kept bool) {
	registers := t.leader.Slot().Registers()
	r, state, when := registers.Get(key), table.Change{Key: key, Removed: true}, table.When{}
	if r.Live() {
		state.Head, state.Removed, state.Timed, when = r.Head(), false, r.Timed(), r.When()
		state.Ballot, state.FirstBallot = r.FirstBallot(), r.FirstBallot()
	}
	parts, size := registers.Parts(r), int64(0)
	if parts.Mirrorable() {
		size = int64(parts.Len()) * mirroredBytes
	} else {
		parts.Ascend(table.Ballot{}, func(part table.Part) bool {
			if !register.IsPack(part.Data) {
				state.Add, size = append(state.Add, part), size+int64(len(part.Data))
			}
			return true
		})
	}
	if !x.cutMayTake(c, size) {
		return false
	}
	x.backlog.worked += time.Duration(size) / 2
	if before := c.aside.Bytes(); parts.Mirrorable() {
		c.aside.Mirror(&state, parts, when)
		register.CopyDirectory(c.aside.Parts(c.aside.Get(key)), parts)
		c.taken, c.mirrored = c.taken+size, append(c.mirrored, slices.Clone(key))
	} else {
		c.aside.Propose(&state, when)
		c.taken += c.aside.Bytes() - before
	}
	return true
}

func everyCut(*cut) bool { return true }

func (x *Executor) dumpUnderCut(t *tenure, o forward.Operation, asked op.Op) {
	x.open(t, o.Key, o.Hash) // This sets the key aside if its lease has ended since.
	v := view{t.leader.Slot(), x.useCut(t, asked.Token)}
	if asked.Token = 0; v.cut != nil && asked.Flags&op.HasMin != 0 && !v.hides(o.Key) {
		x.sealAll()
		x.keepState(t, v.cut, o.Key) // If there is no room, the pages' versions show any change.
	}
	switch o.Op = asked.Append(nil); {
	case v.cut == nil:
		x.answer(t, &o, op.AppendFault(nil, op.CutEnded))
	case v.hides(o.Key):
		x.cuts.reader.Open(x.storedIn(v, o.Key), x.env(t.leader))
		x.applyTo(&x.cuts.reader, t, &o)
		x.cuts.reader.Close()
	default:
		x.apply(t, &o)
	}
}
