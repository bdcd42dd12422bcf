package register

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/op"
)

// closedReply is what the receipt of an id holds once REG.RESOLVE has closed it.
var closedReply = op.AppendFault(nil, op.NotApplied)

// Unsure reports whether a reply leaves it open if the operation's id has run before.
func Unsure(reply []byte) bool {
	return op.IsFault(reply, op.IDExpired, op.LaneMovedOn, op.Indexing, op.Damaged)
}

// runOnce answers an operation that has an id, from its receipt if there is one.
// Whatever a first run answers is saved, refusals too: otherwise a late duplicate
// could succeed after the client was told no.
func (r *Register) runOnce(o *op.Op, command, reply []byte) []byte {
	hash := uint32(xxh3.Hash(command))
	saved, fault := r.receipts.check(o.ID)
	if saved != nil {
		if saved.hash() == hash || o.Code == op.Resolve || bytes.Equal(saved.reply(), closedReply) {
			return append(reply, saved.reply()...)
		}
		fault = op.IDReused
	}
	if fault == 0 {
		fault = r.admit(o)
	}
	if fault != 0 {
		return op.AppendFault(reply, fault)
	}
	start, ran := len(reply), true
	if o.Code == op.Resolve {
		reply = append(reply, closedReply...)
	} else {
		reply, ran = r.runIfRoom(o, reply)
	}
	if ran {
		r.receipts.add(o.ID, hash, reply[start:])
		r.changed = true
	}
	return reply
}

// admit decides whether a new id may have a receipt.
func (r *Register) admit(o *op.Op) op.Fault {
	switch {
	case o.ID.Time > r.env.Wall+r.env.Window.Microseconds()/4:
		// Dropping its receipt would lift the horizon over everyone's ids.
		return op.IDAhead
	case !r.env.ReceiptsFull && !r.env.DiskFull:
		return 0
	case r.receipts.inTail != nil:
		return 0 // it replaces the lane's last receipt
	case o.Code == op.Delete && r.present && r.meets(o), o.Code == op.Release && r.leasedTo(o.Token):
		return 0
	case r.env.DiskFull:
		return op.DiskFull
	}
	return op.ReceiptsFull
}
