package execute

import (
	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// audit holds a state that is about to be proposed against the members' own rule, and their last word on their disks.
// Their reserves are not for what an owner can foresee.
func (x *Executor) audit(l *paxos.Leader, c *table.Change) {
	c.Sum = l.Slot().Registers().SumAfter(c) // Only the proposal would set it, and without it a state counts as one with no parts.
	takes := func(p *quorum.Peer) bool {
		level := x.Links.Health.DiskLevel(p)
		return level < ceiling.DeletesOnly || l.Slot().Price(c, level == ceiling.DeletesOnly) == 0
	}
	if c.Key[0] == forward.UserSpace && !l.Majority(takes) {
		x.OnDoomed(c.Key[1:])
	}
}
