package forward

import (
	"testing"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

func newRigWithTheSlotWantedHereAlone(t *testing.T) *rig {
	r := newRig(t)
	r.Pass(2 * timing.AnswerWithin)
	r.router.Placement = func(uint16) []quorum.NodeID { return []quorum.NodeID{r.Links.Self().ID} }
	r.router.SearchAfresh()
	return r
}

func TestTheOnlyFutureMemberWaitsToHearOfTheOwner(t *testing.T) {
	r := newRigWithTheSlotWantedHereAlone(t)
	req := r.submit(newRequest(Read))
	if r.Pass(LongestQueued - timing.IdleTick); len(r.router.Done) > 0 {
		t.Fatalf("the request has ended with the status %d", req.Status)
	}
	r.forwards(r.elect(0, 1))
}

func TestTheOnlyFutureMemberRefusesAtOnceIfNoOwnerHasSpoken(t *testing.T) {
	r := newRigWithTheSlotWantedHereAlone(t)
	r.Pass(timing.AnswerWithin)
	r.expectDone(r.submit(newRequest(Read)), Unavailable)
}
