package register

import (
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/pool"
)

// visibleVersion is the version that clients see.
func (r *Register) visibleVersion() uint64 {
	if !r.present {
		return 0
	}
	return r.version
}

// stamp is a number that the version exceeds once the register has changed. The
// visible version would not do: it is 0 again after a creation and a deletion.
// Without a record the version is the slot's base, so removing other keys of the
// slot can look like a change of an absent key.
func (r *Register) stamp() uint64 {
	if r.present {
		return r.version
	}
	return max(r.version, r.env.BaseVersion)
}

// unchangedSince reports whether a stamp is of the present state. One from before an import may be above the version, or
// between it and the slot's base.
func (r *Register) unchangedSince(stamp uint64) bool {
	if r.env.imported() {
		return stamp == r.stamp()
	}
	return r.version <= stamp && stamp <= r.stamp()
}

// touch gives the register its next version. Each change calls it once.
func (r *Register) touch() {
	if !r.present || r.env.imported() {
		r.version = max(r.version, r.env.BaseVersion)
	}
	r.version++
	r.present, r.changed = true, true
}

// setValue copies in a whole value.
func (r *Register) setValue(value []byte) {
	if r.kind != op.String {
		r.dropMembers()
	}
	if len(value) > ownedBytes {
		r.borrow()
	}
	r.hold(append(pool.Grow(r.buffer[:0], len(value)), value...))
}

// hold makes the value what was just built in the buffer.
func (r *Register) hold(buffer []byte) {
	r.buffer, r.value = buffer, buffer
	r.owned, r.rewrote, r.isNumber = true, true, false
}

func (r *Register) remove() {
	r.touch()
	r.clear()
}

func (r *Register) clear() {
	r.keepPassedEnds()
	r.setValue(nil)
	r.present, r.expiry, r.binding, r.loaded = false, expiry{}, nil, true
}

// checkpoint is a content to which the register can return.
type checkpoint struct {
	content
	undoAt int
	// horizon is the one part of the ledger that an operation can change.
	horizon int64
	// mark is that of the collection, or zero if it is yet to be opened. So is pagesMark for the pages.
	mark, pagesMark int
}

// save and settle are checkpoint and finish for this register alone.
func (r *Register) save() checkpoint {
	c := checkpoint{r.content, len(r.undo), r.receipts.horizon, 0, 0}
	if r.checkpoints++; r.members != nil {
		c.mark = r.members.Mark()
	}
	if r.pages != nil {
		c.pagesMark = r.pages.Mark()
	}
	if r.owned {
		r.undo = append(r.undo, r.value...)
		r.work += scanWork(len(r.value))
	}
	return c
}

func (r *Register) settle(c *checkpoint, keep bool) {
	if r.checkpoints == 0 || c.undoAt > len(r.undo) {
		r.broken("ends a checkpoint that is not open")
	}
	if !keep {
		if r.side != c.side {
			r.members, r.pages = r.pages, r.members
		}
		r.content, r.receipts.horizon = c.content, c.horizon
		if r.pages != nil {
			r.pages.Undo(c.pagesMark)
		}
		if r.members != nil {
			r.members.Undo(c.mark)
		}
		if c.owned {
			r.buffer = append(r.buffer[:0], r.undo[c.undoAt:]...)
			r.value = r.buffer
			r.work += scanWork(len(r.value))
		}
	}
	r.undo = r.undo[:c.undoAt]
	if r.checkpoints--; r.checkpoints == 0 && r.members != nil {
		r.members.Settle()
	}
}
