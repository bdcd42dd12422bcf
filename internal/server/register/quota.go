package register

import (
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/server/joint"
)

// This file has what differs between a prefix at its limit and a full node.

// nodeFull is false if only the key's prefix is at its limit, which holds up no upkeep of an expiry.
func (e *Env) nodeFull() bool { return e.NoRoom != 0 && e.NoRoom != op.PrefixFull }

// passesPrefixLimit allows more receipts than a full node can, since the memory for them is there. A team can
// then keep its leases however low its limit is set, and clean up without knowing which of its keys are left.
func (r *Register) passesPrefixLimit(o *op.Op, before *content, c claim, receipt int) bool {
	freed := before.size() - r.size()
	if receipt == 0 || freed < 0 || r.present && !before.present || r.env.Overdrawn && c == plainClaim && o.Code == op.Renew {
		return false
	}
	freed += r.group.freedByOthers()
	windsDown := o.Code == op.Delete || o.Code == op.Release || o.Code == op.Renew || o.Code.InLine() || o.Code == op.Joint && joint.Command(o.Number) == joint.Del
	exempt := freed > 0 || c == lentClaim && r.recorded || windsDown && (r.changed || r.env.Fullness == ceiling.Full)
	return exempt && receipt <= smallReceipt+freed && r.withinShare(receipt)
}

// freedByOthers is what an operation has just freed beside the leader. The group may be nil.
func (g *Group) freedByOthers() (bytes int) {
	for i := 0; g != nil && i < len(g.members); i++ {
		if m := &g.members[i]; len(m.saved) > 0 {
			if bytes += m.saved[0].size() - m.size(); m.saved[0].present && !m.present {
				bytes += len(m.key)
			}
		}
	}
	return bytes
}
