package elect

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// loseOwner gives a peer so many slots, and ends its link.
func (r *rig) loseOwner(id quorum.NodeID, slots uint16) {
	for slot := range slots {
		r.Found(slot, members...)
		if err := r.Node.Step(r.peers[id].Peer, msg.Envelope{Slot: slot, Epoch: 2}, &msg.Owns{Owner: id}); err != nil {
			r.Fatal(err)
		}
	}
	r.Pass(time.Second + rankStep)
	r.Disconnect(r.peers[id])
}

func TestSlotsOfAStripeShareOneTimerUntilOneIsAwaited(t *testing.T) {
	r := newRig(t)
	if r.loseOwner(3, 2*Stripe); len(r.vacant) != 2 {
		t.Errorf("two stripes have %d timers", len(r.vacant))
	}
	awaited := r.Node.Slot(0)
	r.Want(awaited)
	if r.untilCampaign(awaited); r.Node.Slot(1).Campaigning() {
		t.Error("the rest of its stripe has not waited for the better member")
	}
	r.untilCampaign(r.Node.Slot(1))
	r.untilCampaign(r.Node.Slot(2*Stripe - 1))
}

func TestOnePreVoteSpeaksForACrewUntilACampaignFails(t *testing.T) {
	r := newRig(t)
	r.loseOwner(2, 16*Stripe)
	expect := func(when string, holds func(preVotes, prepares int) bool) {
		t.Helper()
		r.Pass(rankStep / 2)
		if preVotes, prepares := len(r.peers[3].Take(msg.KindPreVote)), len(r.peers[3].Take(msg.KindPrepare)); !holds(preVotes, prepares) {
			t.Fatalf("%s it has sent %d pre-votes and %d prepares", when, preVotes, prepares)
		}
	}
	expect("at first", func(preVotes, prepares int) bool { return preVotes == 1 && prepares == 0 })
	r.Handle(&paxos.Event{Kind: paxos.Welcomed, Slot: r.Node.Slot(0)})
	expect("once it is welcome", func(preVotes, prepares int) bool { return preVotes == 0 && prepares > 1 })
	r.Node.Slot(1).GiveUp()
	r.Dispatch()
	expect("after a failure", func(preVotes, prepares int) bool { return preVotes > 1 && prepares == 0 })
}

func TestAStepStartsOnlySomeOfTheIdleSlotsCampaigns(t *testing.T) {
	r := newRig(t)
	r.loseOwner(2, 256*Stripe)
	most := 0
	for range 300 {
		r.Pass(parttest.Step)
		most = max(most, len(r.peers[3].Take(msg.KindPreVote)))
	}
	if most != startsInStep {
		t.Errorf("up to %d have started in one step", most)
	}
}

// It is overdue at the better member too, and both learn of a request at the same time.
func TestASlotThatHasWaitedForCreditKeepsItsRankWhenItIsAwaited(t *testing.T) {
	r := newRig(t)
	s := r.vacate(nil)
	r.OnTick = func() {
		r.Links.Charge(s.Header(), 1<<20)
		r.Step()
	}
	r.Pass(3 * idleRankStep)
	r.Want(s)
	if wait := r.untilCampaign(s); wait < rankStep {
		t.Errorf("the heir campaigns after %v", wait)
	}
}
