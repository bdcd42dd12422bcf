package paxos

import (
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// supersede has a copy of node 1 take its place. It returns the original's disk.
func (c *cluster) supersede() (original []byte) {
	original = c.nodes[1].disk
	c.start(1, 50, original, true)
	c.elect(2)
	c.expect(c.nodes[1].slot().Trusted(), "the copy is not trusted")
	return original
}

func TestASupersededOriginalIsNamedOnlyOnceItLacksNothing(t *testing.T) {
	c := newCluster(t, 3, 3)
	original := c.supersede()
	owner := c.nodes[2]
	owner.mustWrite("k", "v")
	owner.peers.Peer(1).Stalled = true // This keeps the catch-up from starting by itself.
	c.start(1, 1, original, false)
	c.hold(1, 2)
	owner.peers.Peer(1).Stalled = false
	owner.leader().CatchUp(owner.peers.Peer(1), false)
	owner.leader().Cover(quorum.Bases{Version: 7}) // Once a header is chosen, the owner looks for members to name.
	c.run()
	c.expect(owner.slot().Header().Members[0].Incarnation != 1, "it is named before it has caught up")
}

func TestATakeoverDoesNotNameASupersededOriginal(t *testing.T) {
	c := newCluster(t, 3, 3)
	original := c.supersede()
	voters := []Voter{{2, c.reboot(2, c.nodes[2].disk).self.Incarnation}, {3, c.reboot(3, c.nodes[3].disk).self.Incarnation}}
	c.start(1, 1, original, false)
	c.nodes[2].Allow(Permit{Ballot: anyHeader, Quorum: voters})
	c.expect(c.campaign(2), "the other two do not serve")
	members := c.nodes[2].slot().Header().Members
	c.expect(members[0].Named != members[1].Named, "it is named before it has caught up")
}

// The header names it after its first reboot, and the second comes before its grant.
func TestADiskThatRebootsBeforeItsGrantIsNotSuperseded(t *testing.T) {
	for _, erased := range []bool{false, true} {
		c := newCluster(t, 3, 3)
		var named []byte
		c.onMail = func(_ route, _ msg.Envelope, body msg.Body) {
			if sweep, ok := body.(*msg.Sweep); ok && sweep.Grant.Epoch != 0 && named == nil {
				named = c.nodes[2].disk
			}
		}
		c.reboot(2, c.nodes[2].disk)
		c.expect(named != nil, "it has not been named")
		c.isolate(1)
		c.nodes[1] = nil
		voters := []Voter{{2, c.reboot(2, named).self.Incarnation}, {3, 3}}
		if erased {
			c.nodes[2].Past = []uint64{Forgotten}
		}
		c.nodes[3].Allow(Permit{Ballot: anyHeader, Quorum: voters})
		c.expect(c.campaign(3), "with its past erased %t, it does not count", erased)
	}
}

func TestDisksInDoubtServeTogether(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.isolate(1)
	for _, n := range c.nodes[1:] {
		n = c.reboot(n.id, n.disk)
		n.InDoubt, n.Past, n.Automatic = true, []uint64{Forgotten}, BareMajority
	}
	c.expect(c.campaign(1), "they do not")
}

func TestADiskInDoubtIsCountedOnNoAssumption(t *testing.T) {
	for _, erased := range []bool{false, true} {
		for _, inDoubt := range []bool{false, true} {
			c := newCluster(t, 3, 3)
			c.isolate(1)
			doubted := c.reboot(2, c.nodes[2].disk)
			c.isolate(1)
			if doubted.InDoubt = inDoubt; erased {
				doubted.Past = []uint64{Forgotten}
			}
			doubted.Automatic, c.nodes[3].Automatic = BareMajority, BareMajority
			c.nodes[3].slot().EndGrace()
			c.expect(c.campaign(3) != inDoubt, "in doubt %t, with its past erased %t: the outcome is wrong", inDoubt, erased)
		}
	}
}
