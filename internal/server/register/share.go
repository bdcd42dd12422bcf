package register

import (
	"cmp"

	"github.com/regrid/regrid/internal/op"
)

// This file shares out the memory for receipts, so that one key or client cannot
// take it all.

const (
	// anyReply is room for the longest reply.
	anyReply = 2 * op.MaxReply
	// smallReply is room for a verdict, a version and a number or a short name.
	smallReply = 96
	// leastShare is what any register may hold until the memory is full.
	leastShare = 1 << 10
	// acksShare is what a register may hold, however full the memory, for lanes that
	// acknowledge one receipt as they ask for the next.
	acksShare = 64 << 20
)

// Share returns Env.ReceiptShare, given the memory for all receipts and how much of it is
// used. A register may hold no more than is still free, not counting the last quarter. So the
// registers that hold most are refused first, and that quarter is for those that hold little.
func Share(limit, used int64) int64 { return max(limit-limit/4-used, leastShare) }

// replyRoom returns the size of the longest reply for which a new id may have a receipt.
// follows says that the id acknowledges an earlier one.
func (r *Register) replyRoom(o *op.Op, follows bool) int {
	b, room := &r.receipts, anyReply
	switch {
	case r.env.NoRoom != 0:
		room = 0
	case r.env.ReceiptShare != 0:
		room = int(min(r.env.ReceiptShare-int64(b.bytes()+receiptFixed), anyReply))
	}
	if room == anyReply || r.freesOrRenews(o) {
		return anyReply
	}
	if follows && r.env.NoRoom != op.DiskFull && b.bytes() < acksShare {
		room = max(room, smallReply)
	}
	for _, held := range b.held {
		if !held.dropped && (held.lane() == o.ID.Lane || o.ID.Acks && b.fresh.count == 0 && b.acknowledged(held.receipt)) {
			room = max(room, smallReply, len(held.reply())) // it takes that receipt's place
		}
	}
	return room
}

func (r *Register) freesOrRenews(o *op.Op) bool {
	return o.Code == op.Delete && r.present && r.meets(o) || (o.Code == op.Release || o.Code == op.Renew) && r.leasedTo(o.Token)
}

// shortage names what there is no room in.
func (r *Register) shortage() op.Fault {
	return cmp.Or(r.env.NoRoom, op.ReceiptsFull)
}
