package execute

import (
	"bytes"
	"os"
	"slices"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file is the transaction register, built only far enough to measure: no new owner completes its entries, and
// the last ones of a slot stay. A batch's changes are first one part of that register. Their keys are held until it is chosen.

// throughRegister is off, since it is unsafe. See journal/transactions.md for what it costs.
var throughRegister = os.Getenv("TRIAL_TRANSACTION_REGISTER") != ""

const redoKey = "sredo"

type redo struct {
	held map[table.Hash]bool
	// Entries are first proposed, and then applied to their keys.
	proposed, applied fifo.Queue[redoEntry]
}

type redoEntry struct {
	id       table.Ballot
	from, to uint64
}

// awaitsRedo also has a transaction wait for the plain writes to its keys.
func (x *Executor) awaitsRedo(t *tenure, o *forward.Operation) bool {
	for key := range o.Keys {
		hash := table.HashOf(key)
		if t.redo != nil && t.redo.held[hash] {
			return true
		}
		first := t.leader.Slot().Registers().Find(key, hash).Record().FirstBallot()
		if o.HasKeys() && first.Epoch == t.leader.Epoch() && !t.leader.ChosenThrough(first.Seq) && !t.redo.covers(first.Seq) {
			return true
		}
	}
	return false
}

func (r *redo) covers(seq uint64) bool {
	for i := 0; r != nil && i < r.applied.Len(); i++ {
		if e := r.applied.Nth(i); e.from < seq && seq <= e.to {
			return true
		}
	}
	return false
}

// sealThroughRegister takes the pieces out of the pinned copies.
func (x *Executor) sealThroughRegister() {
	p, c := &x.bench.pins, &x.bench.change
	clear(p.chains[:])
	p.all = slices.DeleteFunc(p.all, func(o *opened) bool {
		if !o.piece {
			return false
		}
		t := o.tenure
		if t.redo == nil {
			t.redo = &redo{held: map[table.Hash]bool{}}
		}
		c.Key, t.redo.held[o.hash] = o.key, true
		o.register.Seal(c, t.leader.NextID)
		x.tidyAfter(t, o.register.SoonestDue())
		c.Sum = uint64(len(c.Add) + len(c.Drop)) // Without one, no parts are encoded.
		t.entry = c.Append(t.entry)
		c.Reset()
		x.bench.free(o)
		if t.pieces--; t.pieces == 0 {
			x.proposeEntry(t)
		}
		return true
	})
}

func (x *Executor) proposeEntry(t *tenure) {
	c, r, id := &x.bench.change, t.redo, t.leader.NextID()
	c.Key, c.Head, c.Add = []byte(redoKey), []byte{0}, append(c.Add, table.Part{ID: id, Data: t.entry})
	for r.applied.Len() > 0 && t.leader.ChosenThrough(r.applied.Nth(0).to) {
		c.Drop = append(c.Drop, r.applied.Pop().id)
	}
	t.leader.Propose(c, table.HashOf(c.Key))
	c.Reset()
	t.entry = t.entry[:0]
	r.proposed.Push(redoEntry{id: id, to: t.leader.Seq()})
}

func (x *Executor) applyEntries(t *tenure) {
	c, r, l := &x.bench.change, t.redo, t.leader
	for l.Serves() && r.proposed.Len() > 0 && l.ChosenThrough(r.proposed.Nth(0).to) {
		e, registers := r.proposed.Pop(), l.Slot().Registers()
		data, _ := registers.Parts(registers.Get([]byte(redoKey))).Get(e.id)
		e.from = l.Seq()
		for changes := wire.NewReader(bytes.Clone(data)); changes.Len() > 0; c.Reset() {
			c.Read(&changes)
			delete(r.held, table.HashOf(c.Key))
			l.Propose(c, table.HashOf(c.Key))
		}
		e.to = l.Seq()
		r.applied.Push(e)
	}
}
