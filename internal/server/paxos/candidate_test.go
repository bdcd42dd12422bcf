package paxos

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

func TestATakeoverFindsEachChosenWriteWhoeverMissedIt(t *testing.T) {
	for _, candidate := range []quorum.NodeID{2, 3} {
		c := newCluster(t, 3, 3)
		owner := c.nodes[1]
		for _, name := range []string{"changed", "removed", "swept"} {
			owner.mustWrite(name, "old")
		}
		c.isolate(3)
		owner.remove("swept")
		owner.leader().SweepTombstones()
		owner.remove("removed")
		owner.mustWrite("changed", "new")
		owner.mustWrite("created", "new")
		c.isolate(1)
		c.link(2, 3)
		c.elect(candidate)
		for _, n := range c.nodes[2:] {
			for name, value := range map[string]string{"changed": "new", "created": "new", "removed": "", "swept": ""} {
				n.expectValue(name, value)
			}
		}
	}
}

// Only the first owner has the write, and the second has served without it.
func TestAnUnfinishedWriteStaysBeaten(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.hold(1, 2, 3)
	c.nodes[1].write("k", "unfinished")
	c.isolate(1)
	c.elect(2).expectValue("k", "")
	c.isolate(2)
	c.link(1, 3)
	c.elect(1).expectValue("k", "")
}

func TestNoReplyLeavesBeforeATakeoversSweepIsChosen(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.isolate(1)
	owner := c.nodes[2]
	owner.slot().Campaign(nil)
	c.stopWhen(func() bool { return owner.leader() != nil }, 3)
	c.expect(owner.leader().Serves(), "operations do not follow the sweep")
	c.expect(!owner.leader().Remove(key("k"), quorum.Bases{}), "the header counts as chosen")
	read := owner.read()
	c.expect(!read(), "a read does not await the sweep")
	written := owner.write("k", "v")
	c.expect(!read() && !written(), "a write does not await the sweep")
	c.unstick(3)
	c.expect(read() && written(), "the replies never leave")
}

func TestNoOperationRunsWhileAMajorityHasYetToBeCaughtUp(t *testing.T) {
	c := staggered(t, 40<<10)
	owner := c.nodes[2]
	owner.slot().Campaign(nil)
	c.stopWhen(func() bool { return owner.leader() != nil }, 4)
	c.expect(owner.leader() != nil && !owner.leader().Serves(), "it does not await its sweep")
	c.unstick(4)
	c.expect(owner.leader().Serves(), "it never serves")
}

func TestAPromiseIsVoidOnceItsLinkHasEnded(t *testing.T) {
	c := newCluster(t, 5, 5)
	c.isolate(1)
	c.isolate(5)
	candidate := c.nodes[2]
	c.nodes[4].stuck = true
	c.campaign(2)
	c.isolate(3)
	c.unstick(4)
	c.expect(candidate.count(Elected) == 0 && !candidate.slot().Campaigning(), "two promises of five have won")
}

func TestAnOwnerThatIsHeardIsNotUnseated(t *testing.T) {
	c := newCluster(t, 3, 3)
	epoch := c.nodes[1].leader().Epoch()
	c.nodes[3].peers.Peer(1).Suspect = true
	c.expect(!c.campaign(3), "one member's suspicion has unseated the owner")
	for _, n := range c.nodes[1:] {
		c.expect(n.slot().Promise() == epoch, "node %d has promised epoch %d", n.id, n.slot().Promise())
	}
}

func TestASuspectThatIsHeardAgainIsFollowedAgain(t *testing.T) {
	c := newCluster(t, 3, 3)
	member, owner := c.nodes[3], c.nodes[3].peers.Peer(1)
	owner.Suspect = true
	member.PeerSuspected(owner)
	member.Allow(Permit{Ballot: anyHeader, Quorum: []Voter{{2, 2}, {3, 3}}})
	c.hold(2, 3)
	c.campaign(3)
	c.expect(member.slot().Campaigning() && member.slot().Permitted(), "no campaign is under way")
	member.events, owner.Suspect = nil, false
	member.PeerCleared(owner)
	c.run()
	c.expect(member.count(Followed) == 1 && member.slot().Served(), "the owner is not followed")
	c.expect(!member.slot().Campaigning() && !member.slot().Permitted(), "something of the vacancy is left")
}

// Node 3 holds the first header, by which it and node 2 are a majority. Node 2 has the joint one.
func TestAQuorumIsCountedByTheNewestHeader(t *testing.T) {
	c := newCluster(t, 5, 3)
	owner, epoch := c.nodes[1], c.nodes[1].leader().Epoch()
	c.isolate(3)
	owner.leader().MoveTo([]quorum.NodeID{1, 4, 5})
	c.stopWhen(func() bool { return owner.slot().Header().Joint() }, 4, 5)
	c.isolate(1)
	c.link(2, 3)
	c.expect(!c.campaign(3) && c.nodes[2].slot().Promise() == epoch, "the old members alone have gone beyond the pre-vote")
}

func TestAQuorumMustHoldTheHeaderThatItWasCountedBy(t *testing.T) {
	c := newCluster(t, 5, 5)
	c.hold(1, 3, 4, 5)
	c.nodes[1].leader().Cover(quorum.Bases{Version: 7})
	c.run()
	for _, n := range c.nodes[3:] {
		n.peers.Peer(1).Suspect = true
	}
	c.expect(!c.campaign(3) && c.nodes[3].count(Elected) == 0, "the takeover has gone on")
}

func TestACandidateWaitsForItsOwnPromiseToBeStored(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.isolate(1)
	c.nodes[2].stuck = true
	c.expect(!c.campaign(2) && c.nodes[2].count(Elected) == 0, "it has won an epoch that a crash would make it forget")
	c.unstick(2)
	c.expect(c.nodes[2].leader().Serves(), "it never serves")
}

func TestAnAssumptionWaitsForAllWhoAreHeardAndLeaps(t *testing.T) {
	c := foundCluster(t, 5, 5)
	candidate := c.nodes[1]
	candidate.Automatic = FourOfFive
	candidate.slot().EndGrace()
	c.hold(5, 1)
	c.expect(!c.campaign(1) && candidate.slot().Promise() == 1, "it has not waited for the fifth member")
	c.isolate(5)
	candidate.slot().EndGrace()
	c.expect(c.campaign(1) && candidate.leader().Epoch() > 2, "it has promised epoch %d", candidate.slot().Promise())
}

func TestASalvageIsVoidOnceTheSlotHasHadAnotherOwner(t *testing.T) {
	for _, stale := range []bool{false, true} {
		c := newCluster(t, 3, 3)
		survivor := c.nodes[3]
		permit := Permit{Kind: Salvage, Quorum: []Voter{{3, 3}}, Ballot: survivor.slot().Holding().Ballot}
		c.isolate(1)
		if stale {
			c.elect(2)
		}
		c.isolate(2)
		survivor.Allow(permit)
		c.expect(c.campaign(3) != stale, "with a permit that is stale (%t), the outcome is wrong", stale)
	}
}

func TestRebootedMembersNeedAllOrTheGraceOrAPermit(t *testing.T) {
	for _, test := range []struct {
		back           int
		grace, permit  bool
		strict, serves bool
	}{
		{back: 5, serves: true},
		{back: 4},
		{back: 4, grace: true, serves: true},
		{back: 4, grace: true, strict: true},
		{back: 3, grace: true},
		{back: 3, permit: true, serves: true},
		{back: 2, grace: true, permit: true},
	} {
		c := newCluster(t, 5, 5)
		c.nodes[1].mustWrite("k", "v")
		var voters []Voter
		for _, n := range c.nodes[1:] {
			voters = append(voters, Voter{n.id, c.reboot(n.id, n.disk).self.Incarnation})
		}
		for _, n := range c.nodes[1+test.back:] {
			c.isolate(n.id)
		}
		if !test.strict {
			c.nodes[1].Automatic = FourOfFive
		}
		if test.grace {
			c.nodes[1].slot().EndGrace()
		}
		if test.permit {
			c.nodes[1].Allow(Permit{Ballot: anyHeader, Quorum: voters[:test.back]})
		}
		c.expect(c.campaign(1) == test.serves, "%+v does not hold", test)
	}
}

// Permits reach the members one after another, and the first to get one campaigns at once.
func TestAPermitIsKeptThroughAnothersCampaign(t *testing.T) {
	c := newCluster(t, 3, 3)
	first, second := c.reboot(1, c.nodes[1].disk), c.reboot(2, c.nodes[2].disk)
	c.isolate(3)
	permit := Permit{Ballot: anyHeader, Quorum: []Voter{{1, first.self.Incarnation}, {2, second.self.Incarnation}}}
	first.Allow(permit)
	c.hold(2, 1)
	first.slot().Succeed(0)
	c.run()
	c.expect(!second.slot().Vacant(), "the second has not promised")
	second.Allow(permit)
	c.expect(second.slot().Permitted(), "the second could not succeed the first")
}

func TestAPermitCountsOnlyForTheIncarnationsThatItNames(t *testing.T) {
	c := foundCluster(t, 3, 3)
	c.reboot(2, c.nodes[2].disk)
	c.isolate(3)
	c.nodes[1].Allow(Permit{Ballot: anyHeader, Quorum: []Voter{{1, 1}, {2, 2}}})
	c.expect(!c.campaign(1), "the permit has outlasted a reboot")
}

// The permit is for the members from before the move, and node 2 has dropped the slot since.
func TestAPermitVouchesForNoMemberThatItDoesNotName(t *testing.T) {
	c := newCluster(t, 4, 3)
	snapshot := c.nodes[1].disk
	c.nodes[1].moveTo(1, 3, 4)
	c.isolate(3)
	c.nodes[1].mustWrite("k", "v")
	c.reboot(1, snapshot)
	c.isolate(4)
	c.nodes[3].Allow(Permit{Ballot: anyHeader, Quorum: []Voter{{2, 2}, {3, 3}}})
	c.link(2, 3)
	c.expect(!c.campaign(3), "an old disk has counted")
}

func TestAPermitVouchesForNoOriginalWhoseCopyHasTakenItsPlace(t *testing.T) {
	c := newCluster(t, 3, 3)
	original := c.nodes[2]
	permit := Permit{Quorum: []Voter{{2, 2}, {3, 3}}, Ballot: original.slot().Holding().Ballot}
	c.reboot(2, original.disk)
	c.isolate(3)
	c.nodes[1].mustWrite("k", "v")
	c.isolate(2)
	c.nodes[2] = original
	c.link(2, 3)
	c.nodes[3].Allow(permit)
	c.expect(!c.campaign(3), "the original has counted")
}

func TestAPermitWhoseQuorumCouldBeNoHeaderIsIgnored(t *testing.T) {
	c := foundCluster(t, 3, 3)
	for _, voters := range [][]Voter{nil, {{1, 1}, {0, 2}}, {{1, 1}, {2, 2}, {2, 102}}} {
		c.nodes[1].Allow(Permit{Kind: Salvage, Quorum: voters})
		c.expect(!c.nodes[1].slot().Permitted(), "a permit for %v is taken", voters)
	}
}

func TestACandidateGoesNoFurtherIfAPromiseIsForgotten(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.hold(1, 3)
	c.nodes[1].mustWrite("k", "v") // The copies differ, so the takeover has a survey.
	c.isolate(1)
	member := c.nodes[3].slot()
	before := member.hard
	c.onMail = func(_ route, _ msg.Envelope, body msg.Body) {
		if body.Kind() == msg.KindSurvey {
			member.hard = before
		}
	}
	c.expect(!c.campaign(2) && c.nodes[2].count(Elected) == 0, "it has won with a promise that no one keeps")
}

// survivesByTrial tries every choice of old disks against every majority that may have chosen a write.
// Each argument is a set of members, as bits.
func survivesByTrial(set, trusted, restarted uint, oldDisks int) bool {
	size := bits.OnesCount(set)
	for old := range set + 1 {
		if count := bits.OnesCount(old); old&^(restarted&set) != 0 || count > oldDisks || 2*count >= size {
			continue
		}
		if 2*bits.OnesCount((trusted|restarted)&set&^old) <= size {
			return false
		}
	}
	return size > 0
}

func TestAQuorumOfOnceTrustedMembersSurvivesItsOldDisks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	named, outcomes := table.Ballot{Epoch: 2, Seq: 2}, map[bool]int{}
	for range 20_000 {
		c := candidate{slot: &Slot{progress: progress{node: new(Node)}}}
		var oldSet, newSet, trusted, restarted uint
		for i := range 1 + random.IntN(7) {
			p := &quorum.Peer{ID: quorum.NodeID(i + 1), Incarnation: 1}
			m := quorum.Member{Peer: p, Incarnation: 1, Named: named, Roles: quorum.Roles(min(random.IntN(8), 3))}
			el := elector{peer: p, agrees: true, onceTrusted: true}
			switch random.IntN(10) {
			case 0:
				el.agrees, el.grant = false, named
			case 1:
				el.onceTrusted = false
			case 2:
				el.peer = nil
			case 3:
				restarted, el.grant = restarted|1<<i, table.Ballot{Epoch: 1, Seq: 2}
			case 4:
				restarted, el.grant, p.Incarnation = restarted|1<<i, named, 2
			case 5, 6:
				restarted |= 1 << i
			default:
				trusted, el.grant = trusted|1<<i, named
			}
			oldSet, newSet = oldSet|uint(m.Roles&1)<<i, newSet|uint(m.Roles>>1)<<i
			c.header.Members, c.electors = append(c.header.Members, m), append(c.electors, el)
		}
		oldDisks, withRestarted := random.IntN(4), random.IntN(4) > 0
		if !withRestarted {
			restarted = 0
		}
		want := survivesByTrial(oldSet, trusted, restarted, oldDisks) && survivesByTrial(newSet, trusted, restarted, oldDisks)
		if c.survives(oldDisks, withRestarted) != want {
			t.Fatalf("sets %b and %b, with %b trusted, %b restarted and %d old: want %t", oldSet, newSet, trusted, restarted, oldDisks, want)
		}
		outcomes[want]++
	}
	if min(outcomes[true], outcomes[false]) < 2000 {
		t.Errorf("the cases show little: %v", outcomes)
	}
}
