package paxos

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/table"
)

func (n *node) limitDisk(bytes int) { n.DiskToFork, n.DiskAtOnce = bytes, bytes }

// expectGrowthWithin fails the test if the node's slot ever takes more of the disk.
func (n *node) expectGrowthWithin(bytes int64) {
	registers := n.slot().Registers()
	most := registers.Bytes() + bytes
	n.cluster.onMail = func(route, msg.Envelope, msg.Body) {
		n.cluster.expect(registers.Bytes() <= most, "the slot takes %d bytes", registers.Bytes())
	}
}

// rewrite replaces each part of a register by a proposal of its own.
func (n *node) rewrite(name string) {
	var old []table.Part
	registers := n.slot().Registers()
	registers.Parts(registers.Get(key(name))).Ascend(table.Ballot{}, func(p table.Part) bool {
		old = append(old, table.Part{ID: p.ID, Data: bytes.Clone(p.Data)})
		return true
	})
	for _, p := range old {
		c := table.Change{Key: key(name), Head: []byte("head"), Drop: []table.Ballot{p.ID}, Add: []table.Part{{ID: n.leader().NextID(), Data: p.Data}}}
		n.leader().Propose(&c, table.HashOf(c.Key))
		n.cluster.run()
	}
}

// withCrowdedMajority returns two members of three, and no owner. The last has missed a rewrite of a large register, and has memory for half of it.
func withCrowdedMajority(t *testing.T, notesChosen bool) *cluster {
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[3]
	if !notesChosen { // as before format 7
		owner.leader().milestone.left = math.MaxInt
	}
	page := owner.limits.Page.Bytes
	owner.proposeParts("a", 4*milestonePages, page)
	c.run()
	member.MemoryLimit = member.Table.Used() + int64(2*milestonePages*page)
	c.isolate(3)
	owner.rewrite("a")
	c.isolate(1)
	c.link(2, 3)
	return c
}

func (c *cluster) expectSameCopies(a, b *node) {
	c.Helper()
	c.expect(a.slot().Registers().Digest() == b.slot().Registers().Digest(), "the copies differ")
}

func TestANewOwnerCatchesUpTheCrowdedMemberThatItNeeds(t *testing.T) {
	c := withCrowdedMajority(t, true)
	c.elect(2).mustWrite("k", "v")
	c.expectSameCopies(c.nodes[2], c.nodes[3])
}

func TestACrowdedCandidateSheds(t *testing.T) {
	c := withCrowdedMajority(t, true)
	c.nodes[3].limits.FetchPages = 1000
	c.elect(3).mustWrite("k", "v")
	c.expectSameCopies(c.nodes[2], c.nodes[3])
}

func TestACandidateWithNoRoomGivesUp(t *testing.T) {
	c := withCrowdedMajority(t, false)
	member, fetches := c.nodes[3], 0
	member.limits.FetchPages = 1000
	before := member.slot().Registers().Digest()
	c.onMail = func(_ route, e msg.Envelope, _ msg.Body) {
		if e.Kind == msg.KindFetch {
			fetches++
		}
		c.expect(fetches < 100, "it asks for ever")
	}
	c.expect(!c.campaign(3) && !member.slot().Campaigning(), "the campaign goes on")
	c.expect(member.slot().Registers().Digest() == before, "unsafe: the state is shed")
	c.expect(!member.outOfMemory(), "the draft keeps the memory")
}

func TestAHeaderCallsOnlyChosenStatesChosen(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner := c.nodes[1]
	c.isolate(3)
	c.hold(2, 1)
	owner.proposeParts("a", 2*milestonePages, owner.limits.Page.Bytes)
	c.run()
	chosen := owner.leader().ballot()
	c.hold(1, 2)
	owner.proposeParts("b", 1, 10)
	c.deliver(c.release(2, 1)...)
	c.expect(owner.slot().Header().Chosen == chosen, "unsafe: the header has %v, and %v is chosen", owner.slot().Header().Chosen, chosen)
}

func TestAVouchForksNoMoreThanTheDiskCanTake(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[3]
	owner.proposeParts("a", 40, 10_000)
	c.run()
	c.isolate(3)
	owner.rewrite("a")
	c.longCopies = true
	c.rejoin(3)
	c.isolate(2)
	member.limitDisk(150_000)
	member.expectGrowthWithin(150_000)
	owner.leader().BeginVouching()
	owner.proposeParts("a", 1, 10)
	owner.mustWrite("k", "v")
}

func TestAMemberWhoseDiskHoldsAStateOnceTakesAnUnchosenChangeOfSomePages(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[3]
	page := owner.limits.Page.Bytes
	owner.proposeParts("a", 20, page)
	c.run()
	c.isolate(2)
	c.hold(1, 3)
	owner.proposeParts("a", 3, page)
	c.run()
	c.release(1, 3)
	member.limitDisk(4 * page)
	member.expectGrowthWithin(int64(4 * page))
	owner.leader().CatchUp(owner.peers.Peer(3), false)
	owner.mustWrite("k", "v")
	c.onMail = nil
	c.isolate(3)
	c.expectSameCopies(owner, c.start(3, 1000, member.disk, false))
}

func TestAFullMemberWhoseDiskWasOnlyBusySaysSo(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[3]
	c.isolate(3)
	owner.mustWrite("k", "v")
	owner.peers.Peer(3).DiskFull, member.RecordLimit = true, -1
	c.rejoin(3)
	busy := func(e Event) bool { return e.Kind == Lagging && e.Reason == DiskBusy }
	c.expect(slices.ContainsFunc(owner.events, busy), "the owner takes it that the member has no room")
}
