package paxos

import (
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/table"
)

// tornCluster has node 3 miss one write, and store the next.
func tornCluster(t *testing.T) (*cluster, *node) {
	c := newCluster(t, 3, 3)
	c.longCopies = true
	c.nodes[1].mustWrite("a", "old")
	c.hold(1, 3)
	c.nodes[1].mustWrite("a", "new")
	c.release(1, 3)
	c.expect(!c.nodes[3].slot().Holding().Torn, "a copy that is only old counts as torn")
	c.nodes[1].mustWrite("b", "new")
	c.nodes[3].expectValue("a", "old")
	c.nodes[3].expectValue("b", "new")
	return c, c.nodes[3]
}

func TestACopyIsTornAcrossRestartsUntilItIsSwept(t *testing.T) {
	c, n := tornCluster(t)
	c.isolate(3)
	n = c.reboot(3, n.disk)
	c.expect(n.slot().Holding().Torn, "the copy passes for whole")
	c.longCopies = false
	c.nodes[1].leader().CatchUp(c.nodes[1].peers.Peer(3), false)
	c.run()
	n.expectValue("a", "new")
	c.expect(!n.slot().Holding().Torn && !c.reboot(3, n.disk).slot().Holding().Torn, "the copy stays torn")
}

func TestADiscardSparesACopyThatATakeoverMayCountOn(t *testing.T) {
	c, n := tornCluster(t)
	c.isolate(1)
	discard := func(h Holding) {
		n.Allow(Permit{Kind: Discard, Quorum: []Voter{{3, 3}}, Ballot: h.Ballot, Epoch: h.Promise})
	}
	surveyed := n.slot().Holding()
	c.tell(2, 3, surveyed.Promise+1, &msg.Prepare{Salvage: true})
	discard(surveyed)
	n.expectValue("b", "new")
	discard(n.slot().Holding())
	c.isolate(2)
	c.expect(!n.slot().Held(), "the copy is still held")
	n.expectValue("b", "")
}

func TestASlotThatIsFoundedAnewIsEmpty(t *testing.T) {
	c := newCluster(t, 4, 3)
	n, ballot := c.nodes[4], table.Ballot{Epoch: 2, Seq: 2}
	var repair msg.Repair
	repair.State.Change = table.Change{Key: key("a"), Head: []byte("left over"), Ballot: ballot, FirstBallot: ballot}
	c.tell(1, 4, ballot.Epoch, &repair)
	n.expectValue("a", "left over")
	c.isolate(4)
	n.Allow(Permit{Kind: Refound, Quorum: []Voter{{4, 4}}, Epoch: 1 << 30})
	c.elect(4).expectValue("a", "")
	c.reboot(4, n.disk).expectValue("a", "")
}
