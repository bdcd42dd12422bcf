package paxos

import (
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// countingCluster has three members, and a fourth node.
func countingCluster(t *testing.T) *cluster {
	c := &cluster{TB: t, nodes: make([]*node, 5), held: map[route][]frame{}}
	for id := quorum.NodeID(1); id <= 4; id++ {
		n := c.start(id, uint64(id), nil, false)
		n.Found(0, []quorum.NodeID{1, 2, 3})
	}
	c.run()
	c.elect(1)
	return c
}

func TestAHeaderRemembersThatItsSlotHasHadTwoVoters(t *testing.T) {
	c := countingCluster(t)
	for step, members := range [][]quorum.NodeID{{1, 2, 3}, {1, 2}} {
		c.nodes[1].leader().MoveTo(members)
		c.run()
		h := c.nodes[2].slot().Header()
		c.expect(h.Is(members) && h.AlwaysThree == (step == 0), "after a move to %v the header is %+v", members, h)
	}
}

func TestASalvageEndsTheAccountOfVoters(t *testing.T) {
	c := countingCluster(t)
	survivor := c.nodes[3]
	c.isolate(1)
	c.isolate(2)
	survivor.Allow(Permit{Kind: Salvage, Quorum: []Voter{{3, 3}}, Ballot: survivor.slot().Holding().Ballot})
	c.expect(c.campaign(3) && !survivor.slot().Header().AlwaysThree, "the header is %+v", survivor.slot().Header())
}
