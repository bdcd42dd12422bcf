// Package lanetable is a trial of another home for receipts: one for each lane in each
// unit of ballots, which the lane's next write in that unit replaces. The unit's table
// would be chosen together with its registers.
package lanetable

import (
	"math/bits"

	"github.com/regrid/regrid/internal/op"
)

// MaxReply is the longest reply that an entry holds. A longer one would need a part.
const MaxReply = 19

// Entry is a lane's latest receipt, in 40 bytes. It is also what an accept would carry.
type Entry struct {
	Lane  uint64
	Time  int64
	Hash  uint32
	size  uint8
	reply [MaxReply]byte
}

// Reply returns the saved reply.
func (e *Entry) Reply() []byte { return e.reply[:e.size] }

// Table is one unit's receipts. The zero value is empty.
type Table struct {
	entries []Entry
	used    int
	// horizon covers the lanes that have been forgotten.
	horizon int64
}

// Bytes returns the memory in use.
func (t *Table) Bytes() int { return 40 * len(t.entries) }

// Len returns the number of receipts.
func (t *Table) Len() int { return t.used }

func (t *Table) place(lane uint64) *Entry {
	i, _ := bits.Mul64(lane*0x9e3779b97f4a7c15, uint64(len(t.entries)))
	for t.entries[i].Time != 0 && t.entries[i].Lane != lane {
		if i++; i == uint64(len(t.entries)) {
			i = 0
		}
	}
	return &t.entries[i]
}

// Check returns an id's receipt, or why there is no telling, or neither if it has not run.
func (t *Table) Check(id op.ID) (*Entry, op.Fault) {
	if t.used > 0 {
		switch e := t.place(id.Lane); {
		case e.Time == id.Time:
			return e, 0
		case e.Time > id.Time:
			return nil, op.LaneMovedOn
		}
	}
	if id.Time <= t.horizon {
		return nil, op.IDExpired
	}
	return nil, 0
}

// Save keeps a receipt, on the owner or on an acceptor. Lanes that have rested since
// the given time are forgotten when room is needed.
func (t *Table) Save(id op.ID, hash uint32, reply []byte, rested int64) {
	if 4*t.used >= 3*len(t.entries) {
		t.rebuild(rested)
	}
	e := t.place(id.Lane)
	if e.Time == 0 {
		t.used++
	}
	e.Lane, e.Time, e.Hash = id.Lane, id.Time, hash
	e.size = uint8(copy(e.reply[:], reply))
}

func (t *Table) rebuild(rested int64) {
	old := t.entries
	t.used = 0
	for i := range old {
		if old[i].Time > rested {
			t.used++
		} else {
			t.horizon = max(t.horizon, old[i].Time)
		}
	}
	t.entries = make([]Entry, 7*t.used/4+8)
	for i := range old {
		if old[i].Time > rested {
			*t.place(old[i].Lane) = old[i]
		}
	}
}
