package elect

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/liveness"
	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// rig is node 1 of five. The placement prefers node 2, and names node 1 as its heir. No peer answers a campaign.
type rig struct {
	*parttest.Rig
	*Elections
	peers map[quorum.NodeID]*parttest.Peer
}

var members = []quorum.NodeID{2, 1, 3, 4, 5}

func newRig(t *testing.T) *rig {
	r := &rig{Rig: parttest.New(t), peers: map[quorum.NodeID]*parttest.Peer{}}
	r.Elections = New(r.Links, r.Clock, &r.Limits, r.Random, func(uint16) []quorum.NodeID { return members })
	nudge := time.Microsecond
	r.OnEvent, r.OnTick = r.Handle, func() {
		nudge = -nudge
		for _, p := range r.peers { // An echo that changes says that it reads what it is sent, so its link has credit.
			p.RoundTrip += nudge
		}
		r.Step()
	}
	r.OnLinkEvent = func(e liveness.Event) {
		if e.Kind == liveness.Regained {
			r.PeerRegained(e.Peer)
		} else {
			r.Rerank()
		}
	}
	for id := quorum.NodeID(2); id <= 5; id++ {
		r.peers[id] = r.Connect(id)
	}
	r.Pass(time.Second)
	return r
}

// vacate makes slot 0, and has its owner go. The successor is nil unless the owner has named one.
func (r *rig) vacate(successor *quorum.Peer) *paxos.Slot {
	s := r.Found(0, members...)
	r.Handle(&paxos.Event{Kind: paxos.Vacated, Slot: s, Peer: successor})
	return s
}

func (r *rig) untilCampaign(s *paxos.Slot) time.Duration {
	return r.Until("it campaigns", s.Campaigning)
}

const atOnce = 2 * parttest.Step

func TestMembersCampaignInTheOrderOfTheirClaims(t *testing.T) {
	r := newRig(t)
	if wait := r.untilCampaign(r.vacate(nil)); wait < rankStep {
		t.Errorf("the heir leaves the preferred owner only %v", wait)
	}
	for flaw, mar := range map[string]func(*rig){
		"is unfit":      func(r *rig) { r.peers[2].Flags = frame.Unfit },
		"has restarted": func(r *rig) { r.Node.PeerConnected(r.peers[2].Peer, 99) },
		"is far": func(r *rig) {
			r.Tier = func(_ uint16, id quorum.NodeID) Tier { return map[quorum.NodeID]Tier{2: Far}[id] }
		},
	} {
		r := newRig(t)
		s := r.vacate(nil)
		mar(r)
		r.Pass(parttest.Step)
		r.Rerank()
		if wait := r.untilCampaign(s); wait > atOnce {
			t.Errorf("the heir waits %v for a preferred owner that %s", wait, flaw)
		}
	}
}

// In a failover the better member has thousands of slots to take, and may be slow to start on them.
func TestAnIdleSlotIsLeftToABetterMemberForLongerThanAnAwaitedOne(t *testing.T) {
	idle, awaited := newRig(t), newRig(t)
	s := awaited.vacate(nil)
	awaited.Want(s)
	if long, short := idle.untilCampaign(idle.vacate(nil)), awaited.untilCampaign(s); short > 25*time.Millisecond || long < 4*short {
		t.Errorf("the heir waits %v for an idle slot, and %v for an awaited one", long, short)
	}
}

func TestABetterMemberGetsTimeForItsRoundTrips(t *testing.T) {
	const trip = 60 * time.Millisecond
	r := newRig(t)
	for _, p := range r.peers {
		p.RoundTrip = trip
	}
	r.Pass(time.Second)
	s := r.vacate(nil)
	r.Want(s)
	if wait := r.untilCampaign(s); wait < 2*trip {
		t.Errorf("the heir campaigns after %v, before the preferred owner's prepare could arrive", wait)
	}
}

func TestAMemberMovesUpWhenABetterOneFails(t *testing.T) {
	r := newRig(t)
	s := r.vacate(nil)
	r.Pass(rankStep)
	r.Disconnect(r.peers[2])
	if wait := r.untilCampaign(s); wait > atOnce {
		t.Errorf("the heir waits %v more", wait)
	}
}

func TestANamedSuccessorGetsAHeadStart(t *testing.T) {
	r := newRig(t)
	r.Disconnect(r.peers[2]) // Node 1 has the best claim.
	if wait := r.untilCampaign(r.vacate(r.peers[3].Peer)); wait < rankStep {
		t.Errorf("it spoils the hand-over after %v", wait)
	}
}

func TestAnIdleSlotIsLeftToAMemberThatIsFillingOthers(t *testing.T) {
	r := newRig(t)
	s := r.vacate(nil)
	for other := uint16(1); other <= 20; other++ {
		filled := r.Found(other, members...)
		r.Handle(&paxos.Event{Kind: paxos.Vacated, Slot: filled})
		if err := r.Node.Step(r.peers[2].Peer, msg.Envelope{Slot: other, Epoch: 2}, &msg.Prepare{}); err != nil {
			t.Fatal(err)
		}
		if r.Pass(idleRankStep / 3); s.Campaigning() {
			t.Fatalf("it campaigns while the preferred owner takes its slot %d", other)
		}
	}
	r.untilCampaign(s)
}

func TestFailedCampaignsGrowRare(t *testing.T) {
	r := newRig(t)
	r.Disconnect(r.peers[2])
	s, campaigns := r.vacate(nil), 0
	r.OnStep = func() {
		if s.Campaigning() {
			s.GiveUp()
			campaigns++
		}
	}
	if r.Pass(10 * time.Second); campaigns < 5 || campaigns > 15 {
		t.Errorf("%d campaigns in 10 s", campaigns)
	}
}

// A node that starts before its peers has thousands of such slots.
func TestNoCampaignStartsUntilAMajorityIsHeard(t *testing.T) {
	r := newRig(t)
	for id := quorum.NodeID(2); id <= 4; id++ {
		r.Disconnect(r.peers[id])
	}
	s := r.vacate(nil)
	r.Pass(time.Second)
	if asked := len(r.peers[5].Take(msg.KindPreVote)); asked > 0 || !r.Hopeless(s) {
		t.Errorf("it has asked for %d pre-votes; the slot is hopeless: %t", asked, r.Hopeless(s))
	}
	r.Connect(4)
	if wait := r.untilCampaign(s); wait > atOnce || r.Hopeless(s) {
		t.Errorf("with a majority it campaigns after %v; the slot is hopeless: %t", wait, r.Hopeless(s))
	}
}

func TestAFormerOwnerWaitsWhileAReturningPeerAnnouncesSlots(t *testing.T) {
	r := newRig(t)
	for id := quorum.NodeID(2); id <= 4; id++ {
		r.Disconnect(r.peers[id])
	}
	var slots []*paxos.Slot
	for id := range uint16(10) {
		slots = append(slots, r.Found(id, members...))
		r.Handle(&paxos.Event{Kind: paxos.Serving, Slot: slots[id]})
		r.Handle(&paxos.Event{Kind: paxos.Vacated, Slot: slots[id], Former: 1, Reason: paxos.NoQuorum})
	}
	r.Pass(time.Second)
	back, unclaimed := r.Connect(4), slots[0]
	for _, s := range slots[1:] {
		if r.Pass(rankStep / 2); unclaimed.Campaigning() {
			t.Fatalf("it campaigns before the peer has announced slot %d", s.ID())
		}
		if err := r.Node.Step(back.Peer, msg.Envelope{Slot: s.ID(), Epoch: 9}, &msg.Owns{Owner: back.ID}); err != nil {
			t.Fatal(err)
		}
	}
	if wait := r.untilCampaign(unclaimed); wait > rankStep+atOnce {
		t.Errorf("it campaigns %v after the last announcement", wait)
	}
}

func TestAPreVoteIsAnsweredOnceThereIsNewsOfTheOwner(t *testing.T) {
	for _, ownerLives := range []bool{true, false} {
		r := newRig(t)
		s, owner := r.Found(0, members...), r.peers[2]
		if err := r.Node.Step(owner.Peer, msg.Envelope{Epoch: 2}, &msg.Prepare{}); err != nil {
			t.Fatal(err)
		}
		owner.Silent = true
		postponed := r.Postpone(r.peers[3].Peer, s)
		if r.Pass(10 * time.Millisecond); !postponed || len(r.DuePreVotes()) > 0 {
			t.Fatal("it is refused, though the owner may have failed")
		}
		owner.Silent = !ownerLives
		r.Until("it is answered", func() bool { return len(r.DuePreVotes()) > 0 })
		if owner.Heard() != ownerLives {
			t.Errorf("it is answered while the owner is heard: %t", !ownerLives)
		}
	}
}

// congest gives all links a queue of some seconds, and returns the function that ends it.
func (r *rig) congest() (drain func()) {
	setTrips := func(trip time.Duration) {
		for _, p := range r.peers {
			p.RoundTrip = trip
		}
	}
	r.Limits.Delay = 10 * time.Second
	r.Found(1, members...) // Only the queues to neighbours count.
	// A steady delay would be taken for a longer path.
	for trip := 100 * time.Millisecond; r.Links.Slowed(0) < 10*time.Second; trip += trip / 2 {
		if trip > time.Minute {
			r.Fatal("waits do not allow for the queue")
		}
		setTrips(trip)
		r.Pass(100 * time.Millisecond)
	}
	return func() { setTrips(100 * time.Microsecond) }
}

func TestWaitsThatBeganAmidCongestionEndSoonAfterIt(t *testing.T) {
	const soon = 5 * time.Second
	for name, successor := range map[string]quorum.NodeID{"a better member": 0, "the owner's successor": 3} {
		r := newRig(t)
		drain := r.congest()
		var named *quorum.Peer
		if successor != 0 {
			named = r.peers[successor].Peer
		}
		s := r.vacate(named)
		drain()
		if wait := r.untilCampaign(s); wait > soon {
			t.Errorf("the heir waits %v for %s", wait, name)
		}
	}

	r := newRig(t)
	drain := r.congest()
	s := r.vacate(nil)
	s.Campaign(nil)
	r.Dispatch()
	drain()
	if wait := r.Until("it gives up", func() bool { return !s.Campaigning() }); wait > soon {
		t.Errorf("a campaign waits %v for answers that were lost", wait)
	}
}

func TestAGreetingThatBeganAmidCongestionEndsSoonAfterIt(t *testing.T) {
	r := newRig(t)
	drain := r.congest()
	s := r.Found(0, members...)
	r.Handle(&paxos.Event{Kind: paxos.Serving, Slot: s})
	r.Handle(&paxos.Event{Kind: paxos.Vacated, Slot: s, Former: 1, Reason: paxos.NoQuorum})
	r.PeerRegained(r.peers[3].Peer)
	drain()
	if wait := r.untilCampaign(s); wait > 5*time.Second {
		t.Errorf("the heir waits %v for a returning peer's word", wait)
	}
}
