package forward

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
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

func TestQuestionsToMembersThatNameNoOwnerSlowDown(t *testing.T) {
	const searched = 400 * time.Millisecond
	r := newRig(t)
	r.submit(newRequest(Read))
	r.Pass(searched)
	if asked := len(r.members[0].Take(msg.KindWho)); asked < 2 || asked > int(searched/askEvery)/2 {
		t.Errorf("a member was asked %d times", asked)
	}
}

func TestOneMembersWordThatThereIsNoOwnerRefusesNothing(t *testing.T) {
	r := newRig(t)
	r.Pass(timing.CutOffAfter)
	r.router.SearchAfresh()
	req := r.submit(newRequest(Read))
	r.Pass(parttest.Step)
	for i, m := range r.members {
		if len(r.router.Done) > 0 {
			t.Fatalf("the request has ended after %d of three members have answered", i)
		}
		r.router.OnNoOwner(r.Links.Peer(m.ID), req.Slot)
	}
	r.expectDone(req, Unavailable)
}
