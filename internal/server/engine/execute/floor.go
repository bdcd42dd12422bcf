package execute

import (
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// raiseFloor puts an op.RaiseFloor straight into the slot's header, so that it holds by the time of its reply.
// It reports false if the operation is left to its register, whose floor rises only when that is collected.
func (x *Executor) raiseFloor(t *tenure, o *forward.Operation) bool {
	var asked op.Op
	if !o.Kind.Writes() || o.Kind == forward.WriteOnce || !t.leader.HeaderChosen() || !asked.Decode(o.Op) {
		return false
	}
	reply := x.open(t, o.Key, o.Hash).register.ApproveFloor(&asked)
	if reply == nil {
		return false
	}
	bases := quorum.Bases{Horizon: max(asked.Millis, 0) * 1000}
	if len(asked.Value) > 0 {
		bases = quorum.HorizonUnder(asked.Value, bases.Horizon)
	}
	bases.Version = asked.Version
	x.sealAll() // Open registers go by the old bases.
	t.leader.Cover(bases)
	x.answer(t, o, reply)
	return true
}
