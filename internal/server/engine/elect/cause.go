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
	// Planned says that a sound owner handed the slot over: to balance, to stop, or to give it back.
	Planned bool
}

func (e *Elections) causeOf(event *paxos.Event) Cause {
	c := Cause{Former: event.Former, Reason: event.Reason}
	if c.Reason == paxos.Resigned && c.Former != 0 {
		former := e.links.Peer(c.Former)
		c.Planned = event.Peer != nil && !former.Stalled && !e.links.Health.Slower(former)
	}
	return c
}

// Cause returns why the slot's present vacancy began.
func (e *Elections) Cause(s *paxos.Slot) Cause { return e.of(s).cause }

// failure reports whether the owner has left all its slots at once.
func (c Cause) failure() bool { return c.Reason == paxos.OwnerLost || c.Reason == paxos.OwnerSilent }

// String says it for an operator.
func (c Cause) String() string {
	switch c.Reason {
	case paxos.Resigned:
		if c.Planned {
			return "the owner handed them over"
		}
		return "the owner stepped down, or its disk or link was slow"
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
