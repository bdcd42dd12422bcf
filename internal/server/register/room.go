package register

import (
	"cmp"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
)

// This file decides whether there is room for an operation. It judges by what the operation
// has done, and undoes that if there is none, so no command or script can slip past.

const (
	// anyReceipt is room for the longest reply, and smallReceipt for a verdict, a version
	// and a number or a short name.
	anyReceipt   = 2 * op.MaxReply
	smallReceipt = receiptFixed + receiptUser + keysNoteSize + 96
	// packCost is the most that a table takes for a register's first pack, beside the receipts.
	packCost = 256

	// leastShare is what any register may hold until the memory is full.
	leastShare = 1 << 10
	// exemptShare is what a register may hold, whatever its share, for removals, renewals, REG.RESOLVE and lanes
	// that acknowledge one receipt as they ask for the next.
	exemptShare = 64 << 20
	// largestShare is what a register may hold however much memory there is. Deletes may take it
	// to maxReceiptBytes, which a stored state counts in 32 bits.
	largestShare    = 1 << 30
	maxReceiptBytes = 2 * largestShare
)

// Share returns Env.ReceiptShare, given the memory for all receipts and how much of it is
// used. A register may hold no more than is still free, not counting the last quarter. So the
// registers that hold most are refused first, and that quarter is for those that hold little.
func Share(limit, used int64) int64 { return max(limit-limit/4-used, leastShare) }

// claim says on what grounds an operation asks for a receipt.
type claim uint8

const (
	noClaim claim = iota
	plainClaim
	// followingClaim is that of an id that acknowledges an earlier one.
	followingClaim
	// lentClaim is that of an id of which the client knows nothing.
	lentClaim
	// closingClaim is that of an id that a fence refuses, whose caller must learn that in order to go on.
	closingClaim
)

// runIfRoom runs an operation, unless there is no room for what it leaves, or no time of day for its expiry,
// or the key is overdue.
func (r *Register) runIfRoom(o *op.Op, reply []byte, c claim) (_ []byte, ran bool) {
	r.confined = o.Flags&op.Confined != 0
	if r.overdue() && !rightEitherWay(o) {
		return op.AppendText(reply, op.Error, overdueRefusal), false
	}
	if r.expiry.closing && o.Code != op.Wait && !rightEitherWay(o) && r.awaitsEnd() {
		return r.refuseUndated(reply, notYet), false
	}
	if o.Keys != nil {
		return r.runInGroup(o, reply, c)
	}
	if r.endGuard == nil && r.env.Fullness == ceiling.Roomy && (c == noClaim || r.withinShare(anyReceipt)) && !r.env.ClocksDisagree() && !r.expiry.disputed && !r.expiry.closing && r.expiry.spread == 0 && !r.mayRecount() {
		start, footprint, present := len(reply), r.footprint(), r.present
		if reply = r.run(o, reply); r.host != nil {
			if r.returnHost(); r.outgrown { // Its script or transaction has undone it.
				return r.refuseUndated(reply[:start], notYet), false
			}
		}
		r.grown += max(r.growthSince(footprint, present), 0)
		return reply, true
	}
	defer r.returnHost()
	start, before := len(reply), r.checkpoint()
	r.changed, r.undated = false, ""
	reply = r.run(o, reply)
	r.askGuard(r, &before.content)
	undated, deleted := r.whyUndone(r.undated), before.present && !r.present
	var whole cost
	whole.count(o, r, &before.content)
	ran = undated == "" && r.hasRoom(o, &before.content, whole, c, r.receiptSize(o, c, len(reply)-start, r.changed))
	r.changed = r.changed || before.changed
	r.finish(&before, ran)
	switch {
	case ran:
		r.grown += whole.added
	case undated != "":
		reply = r.refuseUndated(reply[:start], undated)
	case (deleted || c == closingClaim) && o.ID.Form == op.Acking && r.env.NoRoom == op.MemoryFull: // Earlier deletes are about to make room.
		reply = op.AppendFault(reply[:start], op.ReceiptsFull)
	default:
		reply = op.AppendFault(reply[:start], cmp.Or(r.env.NoRoom, op.ReceiptsFull))
	}
	return reply, ran
}

func (r *Register) withinShare(receipt int) bool {
	return int64(r.receipts.bytes()+receipt) <= min(cmp.Or(r.env.ReceiptShare, largestShare), largestShare)
}

// receiptSize returns zero for an operation that has just run and leaves no receipt.
func (r *Register) receiptSize(o *op.Op, c claim, reply int, changed bool) int {
	switch {
	case c == noClaim || c == lentClaim && !changed:
		return 0
	case c == lentClaim && reply > keptReply:
		return receiptFixed + len(lostReply)
	}
	return receiptFixed + signatureBytes(o) + reply
}

// hasRoom judges a key that an operation has just led from before to the present content, given what all of that operation costs.
func (r *Register) hasRoom(o *op.Op, before *content, whole cost, c claim, receipt int) bool {
	level := r.env.Fullness
	switch {
	case !r.changed && receipt == 0:
		return true
	case r.env.NoRoom == op.PrefixFull && r.passesPrefixLimit(o, whole, c, receipt):
		return true
	case level >= ceiling.DeletesOnly:
		return r.passesBrim(o, before, receipt)
	case c == closingClaim:
		return r.receipts.bytes()+receipt <= maxReceiptBytes
	case level >= ceiling.Full && (whole.exceeds(&r.env, receipt) || r.recordsReceiptAlone(o, whole)):
		return false
	case receipt == 0:
		return true
	case whole.shrinks && receipt <= smallReceipt+whole.freed:
		return r.receipts.bytes()+receipt <= maxReceiptBytes
	}
	return r.hasRoomForReceipt(o, whole, c, receipt)
}

// recordsReceiptAlone reports whether an operation would leave a record that only keeps its receipt, and could do without.
func (r *Register) recordsReceiptAlone(o *op.Op, whole cost) bool {
	return !whole.adds && !whole.shrinks && !r.recorded && o.Code != op.Resolve && !onlyRemoves(o, whole)
}

// passesBrim allows only what members at their brim accept. They see one register at a time.
func (r *Register) passesBrim(o *op.Op, before *content, receipt int) bool {
	freed := before.size() - r.size()
	if r.group != nil && r.env.NoRoom == op.DiskFull { // Its undo keeps the value.
		freed = 0
	}
	return r.deletedBy(o, before) && (r.env.Fullness == ceiling.DeletesOnly || receipt == 0 || receipt+packCost <= freed)
}

func (r *Register) hasRoomForReceipt(o *op.Op, whole cost, c claim, receipt int) bool {
	level := r.env.Fullness
	if level == ceiling.Roomy && r.withinShare(receipt) {
		return true
	}
	held, replaced := r.receipts.bytes(), r.receipts.replacedBy(o.ID)
	switch {
	case receipt <= replaced:
		return true
	case level >= ceiling.Scarce:
		return false
	case c == lentClaim: // Forwarders stop lending long before this.
		return held < largestShare
	}
	exempt := c == followingClaim || replaced > 0 || o.Code == op.Renew && r.changed || o.Code == op.Resolve || onlyRemoves(o, whole)
	return exempt && receipt <= smallReceipt && held < exemptShare
}

// replacedBy returns the size of a receipt in the tail that Seal is sure to drop if the
// id that was checked last gets one, or zero.
func (b *receipts) replacedBy(id op.ID) int {
	if b.inTail != nil {
		return len(b.inTail.receipt)
	}
	for i := range b.held {
		if r := &b.held[i]; id.Acks() && b.fresh.count == 0 && b.mayDrop(r) {
			return len(r.receipt)
		}
	}
	return 0
}
