package paxos

import (
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

func (c *cluster) leaveUnfinished() {
	for _, n := range c.nodes[1:] {
		n.Upgrading = true
	}
}

// voters are the present incarnations of some nodes.
func (c *cluster) voters(ids ...quorum.NodeID) (voters []Voter) {
	for _, id := range ids {
		voters = append(voters, Voter{id, c.nodes[id].self.Incarnation})
	}
	return voters
}

// nameAnOriginal has node 2 do as an earlier release, and name node 1's original before that has caught up. It then loses its links.
func (c *cluster) nameAnOriginal() {
	original := c.supersede()
	owner := c.nodes[2]
	owner.peers.Peer(1).Stalled = true // This keeps the catch-up from starting.
	c.start(1, 1, original, false)
	h := owner.slot().Header().Clone()
	h.Members[0] = quorum.Member{Peer: h.Members[0].Peer, Incarnation: 1, Roles: quorum.InBoth}
	owner.leader().proposeHeader(h)
	c.run()
	c.isolate(2)
	c.leaveUnfinished()
}

func TestAnOriginalThatAnEarlierReleaseHasNamedIsInDoubt(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.nameAnOriginal()
	c.expect(!c.campaign(1) && c.nodes[1].slot().Holding().Naming == c.nodes[3].slot().Header().Members[0].Naming(), "it does not learn of its naming")
	c.nodes[3].Automatic = BareMajority
	c.nodes[3].slot().EndGrace()
	c.expect(!c.campaign(3), "it counts unasked")
	c.nodes[3].Allow(Permit{Quorum: c.voters(1, 3), Wary: true})
	c.expect(!c.campaign(3), "it counts with a wary permit")
	c.nodes[3].Allow(Permit{Quorum: c.voters(1, 3)})
	c.expect(c.campaign(3), "it does not count at the operator's risk")
}

func TestATakeoverLeavesAMemberInDoubtUntilItsGrant(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.nameAnOriginal()
	c.reboot(2, c.nodes[2].disk).Upgrading = true
	c.elect(2)
	members := c.nodes[2].slot().Header().Members
	c.expect(members[1].Named.Seq == quorum.CheckedSeq, "a sound member is in doubt")
	c.expect(members[0].Named.Seq != quorum.CheckedSeq, "the original is not in doubt")
}

func TestATakeoverThatIsCutShortPutsNoMemberInDoubt(t *testing.T) {
	c := newCluster(t, 3, 3)
	for id := range quorum.NodeID(3) {
		c.isolate(id + 1)
	}
	for id := range quorum.NodeID(3) {
		c.reboot(id+1, c.nodes[id+1].disk)
	}
	c.leaveUnfinished()
	named := map[quorum.NodeID][]byte{}
	c.onMail = func(r route, _ msg.Envelope, body msg.Body) {
		if body.Kind() == msg.KindSweep && named[r.to] == nil {
			named[r.to] = c.nodes[r.to].disk
		}
	}
	c.elect(1)
	c.isolate(1)
	c.nodes[1] = nil
	for _, id := range []quorum.NodeID{2, 3} {
		n := c.reboot(id, named[id])
		n.Upgrading = true
		c.expect(n.slot().hard.grant.Less(n.slot().Header().Members[id-1].Named), "node %d has its grant", id)
	}
	c.nodes[2].Allow(Permit{Quorum: c.voters(2, 3), Wary: true})
	c.expect(c.campaign(2), "the other two do not serve")
}

// countsForEarlierReleases reads a member's answer as they do.
func (n *node) countsForEarlierReleases() bool { return n.slot().standing(true).OnceTrusted }

func TestEarlierReleasesCountOnlyAMemberThatHasBeenSwept(t *testing.T) {
	for _, setting := range []Automatic{Strict, BareMajority} {
		c := newCluster(t, 3, 3)
		c.isolate(1)
		c.nodes[1] = nil
		c.start(2, 2, c.nodes[2].disk, false)
		for _, n := range c.nodes[2:] {
			n.Upgrading, n.Automatic = true, setting
		}
		c.expect(!c.nodes[2].countsForEarlierReleases(), "with setting %d, a restarted member counts", setting)
		c.expect(c.nodes[3].countsForEarlierReleases(), "a current member hides its trust")
		c.elect(3)
		c.expect(c.nodes[2].countsForEarlierReleases(), "it hides its trust after a sweep")
	}
}

func TestAMemberThatHasRunOnCountsForNoAssumptionOfAnEarlierRelease(t *testing.T) {
	for _, test := range []struct {
		members               int
		setting               Automatic
		fromRelease3, assumes bool
	}{
		{3, BareMajority, false, true},
		{5, Strict, true, true},
		{3, Strict, true, false},
		{5, Strict, false, false},
	} {
		c := newCluster(t, test.members, test.members)
		c.isolate(1)
		c.nodes[1] = nil
		for _, n := range c.nodes[2:] {
			n.Upgrading, n.FromRelease3, n.Automatic = true, test.fromRelease3, test.setting
		}
		member, swept := c.nodes[2], c.nodes[2].slot().Promise()
		counts := map[uint32]bool{}
		c.onMail = func(_ route, e msg.Envelope, body msg.Body) {
			if promise, ok := body.(*msg.Promise); ok {
				counts[e.Epoch-swept] = promise.OnceTrusted
			}
		}
		for _, epoch := range []uint32{swept + 1, swept + 2} { // The second is the least of a takeover byAssumption.
			c.must(member.Step(member.peers.Peer(3), msg.Envelope{Kind: msg.KindPrepare, Epoch: epoch}, &msg.Prepare{}))
			c.run()
		}
		c.expect(len(counts) == 2 && counts[1] && counts[2] != test.assumes, "%+v: by the epochs since its sweep, it counts in %v", test, counts)
		c.elect(3)
		c.expect(member.countsForEarlierReleases(), "%+v: it hides its trust after a sweep", test)
	}
}

func TestEarlierReleasesCountNoMemberThatHasBeenCutOff(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.leaveUnfinished()
	c.isolate(3)
	c.isolate(1)
	c.link(2, 3)
	c.expect(!c.nodes[3].countsForEarlierReleases(), "it counts after its return")
	c.elect(2)
	c.expect(c.nodes[3].countsForEarlierReleases(), "it hides its trust after a sweep")
	c.rejoin(1)
	c.isolate(2)
	c.expect(c.nodes[3].countsForEarlierReleases(), "it hides its trust in a plain failover")
}

func TestAMemberThatHidesItsTrustDoesNotLeaveTheSlotToOthers(t *testing.T) {
	for _, upgrading := range []bool{false, true} {
		c := newCluster(t, 3, 3)
		before := c.nodes[3].disk
		c.isolate(3)
		c.nodes[1].mustWrite("k", "v")
		c.isolate(1)
		c.nodes[1] = nil
		n := c.start(3, 3, before, false)
		n.Upgrading = upgrading
		for range mostFetchers {
			busy := &candidate{slot: new(Slot), merge: merge{fetching: map[string]*quorum.Peer{"k": nil}}}
			busy.slot.candidate, n.fetchers = busy, append(n.fetchers, busy)
		}
		c.expect(c.campaign(3) == upgrading, "during an upgrade %t: the outcome is wrong", upgrading)
	}
}
