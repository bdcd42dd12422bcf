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

const (
	// A cut ends with its tenure, or when it has not been used for cutRest.
	cutRest = time.Minute
	// mostCuts bounds a slot's. Another replaces the oldest.
	mostCuts = 4
	// leastCutBytes is what one may set aside however full the memory is.
	leastCutBytes = 64 << 10
)

type cut struct {
	id     uint64
	usedAt time.Duration
	// aside has a tombstone for a key that had no record.
	aside table.Slot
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
	t.cuts = append(t.cuts, &cut{id, x.Clock.Now, x.Node.Table.NewSlot()})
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
		x.endCuts(x.cuts.tenures[i], func(c *cut) bool { return x.Clock.Now-c.usedAt >= cutRest })
	}
}

// setAside precedes a change to a key. A cut ends rather than take more memory than it leaves free.
func (x *Executor) setAside(t *tenure, key []byte, needs func(*cut) bool) {
	registers := t.leader.Slot().Registers()
	x.endCuts(t, func(c *cut) bool {
		if c.aside.Get(key) != nil || !needs(c) {
			return false
		}
		r, state, when := registers.Get(key), table.Change{Key: key, Removed: true}, table.When{}
		size := c.aside.Bytes()
		if r.Live() {
			state.Head, state.Removed, state.Timed, when = r.Head(), false, r.Timed(), r.When()
			state.Ballot, state.FirstBallot = r.FirstBallot(), r.FirstBallot()
			registers.Parts(r).Ascend(table.Ballot{}, func(part table.Part) bool {
				if !register.IsPack(part.Data) {
					state.Add, size = append(state.Add, part), size+int64(len(part.Data))
				}
				return true
			})
		}
		if 2*size-c.aside.Bytes() > max(x.MemoryLimit-x.memoryUse().Total, leastCutBytes) {
			return true
		}
		x.backlog.worked += time.Duration(size-c.aside.Bytes()) / 2
		c.aside.Propose(&state, when)
		return false
	})
}

func everyCut(*cut) bool { return true }

func (x *Executor) dumpUnderCut(t *tenure, o forward.Operation, asked op.Op) {
	x.open(t, o.Key, o.Hash) // This sets the key aside if its lease has ended since.
	v := view{t.leader.Slot(), x.useCut(t, asked.Token)}
	asked.Token = 0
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
