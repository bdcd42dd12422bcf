package paxos

import (
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// anyHeader is the ballot of a permit that no header voids.
var anyHeader = table.Ballot{Epoch: 1 << 20}

// voters are the present incarnations of some nodes.
func (c *cluster) voters(ids ...quorum.NodeID) (voters []Voter) {
	for _, id := range ids {
		voters = append(voters, Voter{id, c.nodes[id].self.Incarnation})
	}
	return voters
}

// nameAnOriginal has node 2 do as an earlier release, and name node 1's original before that has caught up. All then start on this release, and node 2 is cut off.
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
	for _, id := range []quorum.NodeID{1, 3} {
		c.raise(id)
	}
	c.isolate(2)
}

// raise restarts a node as the store does on a file of format 4.
func (c *cluster) raise(id quorum.NodeID) {
	c.reboot(id, c.nodes[id].disk).Past = []uint64{Forgotten}
}

func TestAnOriginalThatAnEarlierReleaseHasNamedIsInDoubt(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.nameAnOriginal()
	c.expect(!c.campaign(1), "it counts for itself")
	c.nodes[3].Automatic = BareMajority
	c.nodes[3].slot().EndGrace()
	c.expect(!c.campaign(3), "it counts unasked")
	c.nodes[3].Allow(Permit{Ballot: anyHeader, Quorum: c.voters(1, 3), Wary: true})
	c.expect(!c.campaign(3), "it counts with a wary permit")
	c.nodes[3].Allow(Permit{Ballot: anyHeader, Quorum: c.voters(1, 3)})
	c.expect(c.campaign(3), "it does not count at the operator's risk")
}

func TestATakeoverLeavesAMemberInDoubtUntilItsGrant(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.nameAnOriginal()
	c.raise(2)
	c.elect(2)
	members := c.nodes[2].slot().Header().Members
	c.expect(members[1].Named.Seq == quorum.CheckedSeq, "a sound member is in doubt")
	c.expect(members[0].Named.Seq != quorum.CheckedSeq, "the original is not in doubt")
}
