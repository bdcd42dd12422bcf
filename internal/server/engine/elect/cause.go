package elect

import (
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// Cause is why a slot lost its owner.
type Cause struct {
	// Former is zero if this node knew of none.
	Former quorum.NodeID
	Reason paxos.Reason
}

// Cause returns why the slot's present vacancy began.
func (e *Elections) Cause(s *paxos.Slot) Cause { return e.of(s).cause }

// String says it for an operator.
func (c Cause) String() string {
	switch c.Reason {
	case paxos.Resigned:
		return "the owner handed them over or stepped down"
	case paxos.OwnerLost:
		return "the owner's link ended"
	case paxos.OwnerSilent:
		return "the owner fell silent"
	case paxos.Disowned:
		return "the supposed owner was none"
	case paxos.NoQuorum:
		return "this node had lost its majority"
	case paxos.Refused:
		return "this node had met a higher promise"
	}
	if c.Former == 0 {
		return "this node had just started"
	}
	return "this node had made no progress"
}
