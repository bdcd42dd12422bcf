package register

import "github.com/regrid/regrid/internal/op"

// A node lends an id to a write that it forwards. The client knows nothing of it, so the id
// must cause no refusal. It needs fewer rules than a client's, too: its tries arrive in
// order, and none follows once one has been answered.

// keptReply is the longest reply that is kept for a lent id.
const keptReply = 1 << 10

// lostReply is kept in place of a longer one. Unsure is true of it, so the forwarder reports
// the outcome as unknown.
var lostReply = op.AppendFault(nil, op.IDExpired)

// ApplyLent is Apply for a write with a lent id. Again says that an earlier try may have run.
func (r *Register) ApplyLent(encoded, reply []byte, again bool) []byte {
	var o op.Op
	switch r.unfinished, r.outgrown = false, false; {
	case !o.Decode(encoded):
		return op.AppendFault(reply, op.Malformed)
	case !r.load():
		return op.AppendFault(reply, op.Damaged)
	}
	_, novel := r.receipts.note(laneOf(&o.ID), o.ID.Time)
	saved, fault := r.receipts.check(&o.ID, novel)
	switch {
	case saved != nil:
		return append(reply, saved.reply()...)
	case again && fault != 0 && fault != op.NotApplied: // The fence covers only ids whose lanes have moved on.
		return op.AppendFault(reply, fault)
	}
	start, version := len(reply), r.version
	reply, _ = r.runIfRoom(&o, reply, lentClaim)
	// A write that changed nothing may as well run again. So may REG.RAISEFLOOR, which a
	// receipt would delay.
	if r.version == version && (r.group == nil || !r.group.changed) || o.Code == op.RaiseFloor {
		return reply
	}
	kept := reply[start:]
	if len(kept) > keptReply {
		kept = lostReply
	}
	r.receipts.add(&o.ID, 0, kept)
	r.changed = true // Perhaps only another key has.
	return reply
}

// RanLent reports whether a write with a lent id has a receipt.
func (r *Register) RanLent(encoded []byte) bool {
	var o op.Op
	if r.damaged || !o.Decode(encoded) {
		return false
	}
	saved, _ := r.receipts.check(&o.ID, false)
	return saved != nil
}
