package register

import (
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
)

// This file has what differs between a prefix at its limit and a full node.

// nodeFull is false if only the key's prefix is at its limit, which holds up no upkeep of an expiry.
func (e *Env) nodeFull() bool { return e.NoRoom != 0 && e.NoRoom != op.PrefixFull }

// passesPrefixLimit allows more receipts than a full node can, since the memory for them is there. A team can
// then keep its leases however low its limit is set, and clean up without knowing which of its keys are left.
func (r *Register) passesPrefixLimit(o *op.Op, whole cost, c claim, receipt int) bool {
	if receipt == 0 || whole.adds || r.env.Overdrawn && c == plainClaim && o.Code == op.Renew {
		return false
	}
	windsDown := onlyRemoves(o, whole) || o.Code == op.Release || o.Code == op.Renew || o.Code.InLine()
	if !windsDown && whole.exceeds(&r.env, receipt) {
		return false
	}
	exempt := whole.freed > 0 || c == lentClaim && r.recorded || windsDown && (whole.changes || r.env.Fullness == ceiling.Full)
	return exempt && receipt <= smallReceipt+whole.freed && r.withinShare(receipt)
}
