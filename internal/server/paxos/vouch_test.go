package paxos

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// withLaggard returns three members, of which the last has missed 1000 registers. No voter's catch-up sends a page.
func withLaggard(t *testing.T, nodes int, meanwhile func(owner *node)) *cluster {
	c := newCluster(t, nodes, 3)
	c.nodes[1].mustWrite("shared", "old")
	c.isolate(3)
	for i := range 1000 {
		c.nodes[1].propose(fmt.Sprint(i), "missed")
	}
	if meanwhile != nil {
		meanwhile(c.nodes[1])
	}
	c.run()
	c.longCopies = true
	c.rejoin(3)
	return c
}

// vouchFor has a node take the slot over, and serve it by single registers.
func (c *cluster) vouchFor(id quorum.NodeID) *node {
	c.Helper()
	n := c.nodes[id]
	c.expect(!c.campaign(id) && n.leader() != nil, "node %d does not await its sweep", id)
	n.leader().BeginVouching()
	c.run()
	c.expect(n.leader().Serves() && !n.leader().Swept(), "node %d does not serve before its sweep", id)
	return n
}

func (n *node) settle(name string) bool {
	n.leader().Settle(key(name))
	n.cluster.run()
	return n.leader().Settle(key(name))
}

func (n *node) proposeParts(name string, count, size int) {
	c := table.Change{Key: key(name), Head: []byte("head")}
	for range count {
		c.Add = append(c.Add, table.Part{ID: n.leader().NextID(), Data: bytes.Repeat([]byte(name), size)})
	}
	n.leader().Propose(&c, table.HashOf(c.Key))
}

func TestAWriteThatAwaitsALaggardIsChosenByItsVouch(t *testing.T) {
	c := withLaggard(t, 3, nil)
	owner := c.nodes[1]
	c.isolate(2)
	read, written := owner.read(), owner.write("k", "v")
	c.expect(!read() && !written(), "a member counts that is behind")
	c.nodes[3].stuck = true
	owner.leader().BeginVouching()
	c.run()
	c.expect(!written(), "a vouch does not await the disk")
	c.unstick(3)
	c.expect(read() && written(), "the replies never leave")
	owner.mustWrite("k", "w")
	c.nodes[3].expectValue("7", "")

	c.isolate(1)
	c.link(2, 3)
	c.vouchFor(2).expectValue("k", "w")
}

func TestAVouchCountsOnlyForTheStateThatItIsAbout(t *testing.T) {
	c := withLaggard(t, 3, nil)
	c.isolate(1)
	owner := c.vouchFor(2)
	c.hold(3, 2)
	first := owner.write("k", "first")
	c.hold(2, 3)
	second := owner.write("k", "second")
	c.deliver(c.release(3, 2)...)
	c.expect(first() && !second(), "the second write is chosen with the first")
}

func TestProposalsFromBeforeTheVouchingAreChosenTogether(t *testing.T) {
	c := withLaggard(t, 3, func(owner *node) { owner.proposeParts("a", 1, 10) })
	owner := c.nodes[1]
	c.isolate(2)
	c.nodes[3].DiskAtBrim = true
	owner.proposeParts("a", 1, 10)
	written := owner.write("shared", "new")
	owner.proposeParts("a", 1, 10)
	owner.leader().BeginVouching()
	c.run()
	c.nodes[3].expectValue("shared", "new")
	c.expect(!written(), "a proposal is chosen before an earlier one")
}

func TestATakeoverAdoptsALaggardsLastAcceptsWithoutAListing(t *testing.T) {
	c := withLaggard(t, 3, nil)
	c.hold(1, 2)
	c.nodes[1].write("7", "last")
	c.nodes[1].remove("8")
	c.isolate(1)
	c.onMail = func(_ route, e msg.Envelope, _ msg.Body) { c.expect(e.Kind != msg.KindList, "the slot is listed") }
	owner := c.vouchFor(2)
	owner.expectValue("7", "last")
	owner.expectValue("8", "")
	owner.expectValue("9", "missed")
}

func TestATakeoverPatchesACollectionOfMorePartsThanItCouldList(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, change := c.nodes[1], table.Change{Key: key("set"), Head: []byte("head")}
	for range 3000 {
		change.Add = append(change.Add, table.Part{ID: owner.leader().NextID(), Data: []byte{table.LeafKind}})
	}
	owner.leader().Propose(&change, table.HashOf(change.Key))
	c.run()
	c.hold(1, 2)
	change.Head, change.Drop = []byte("last"), []table.Ballot{change.Add[1500].ID}
	change.Add = []table.Part{{ID: owner.leader().NextID(), Data: []byte{table.LeafKind}}}
	owner.leader().Propose(&change, table.HashOf(change.Key))
	c.run()
	c.isolate(1)
	c.onMail = func(_ route, e msg.Envelope, _ msg.Body) { c.expect(e.Kind != msg.KindList, "the slot is listed") }
	c.elect(2).expectValue("set", "last")
}

func TestALaggardLeavesTheTakeoverToAMemberThatHasTheSlot(t *testing.T) {
	c := withLaggard(t, 3, nil)
	c.isolate(1)
	c.onMail = func(_ route, e msg.Envelope, _ msg.Body) { c.expect(e.Kind != msg.KindFetch, "the slot is fetched") }
	c.campaign(3)
	last := c.nodes[2].events[len(c.nodes[2].events)-1]
	c.expect(last.Kind == Vacated && last.Peer == c.nodes[2].self, "the other is not named")
	c.onMail = nil
	c.elect(3).expectValue("7", "missed")
}

func TestSettlingBeatsAnUnfinishedWriteForGood(t *testing.T) {
	for name, value := range map[string]string{"shared": "old", "7": "missed", "absent": ""} {
		c := withLaggard(t, 3, nil)
		c.hold(1, 2, 3)
		c.nodes[1].write(name, "unfinished")
		c.isolate(1)
		c.expect(c.vouchFor(2).settle(name), "%s is never settled", name)
		c.isolate(2)
		c.link(1, 3)
		c.vouchFor(1).expectValue(name, value)
	}
}

func TestLargeRegistersAreSettledInTurnAndHoldUpNoSmallOne(t *testing.T) {
	c := withLaggard(t, 3, func(owner *node) {
		owner.proposeParts("a", 100, 4<<10)
		owner.proposeParts("b", 100, 4<<10)
		owner.proposeParts("c", 2, 10)
	})
	c.isolate(1)
	l, sent := c.vouchFor(2).leader(), 0
	c.onMail = func(_ route, _ msg.Envelope, body msg.Body) {
		if m, ok := body.(*msg.Vouch); ok {
			sent += len(m.State.Add)
			c.expect(sent < 50 || l.Settle(key("c")), "a small register waits for a large one")
		}
	}
	for _, name := range []string{"a", "b", "c"} {
		l.Settle(key(name))
	}
	c.run()
	c.expect(l.Settle(key("a")) && l.Settle(key("b")), "the large ones are never settled")
	c.expect(sent == 202, "%d parts are sent for 202", sent)
}

func TestVouchingEndsWithTheCatchUp(t *testing.T) {
	c := withLaggard(t, 3, nil)
	c.isolate(1)
	owner := c.vouchFor(2)
	owner.mustWrite("k", "v")
	c.longCopies = false
	owner.leader().Offer(owner.peers.Peer(3))
	c.run()
	c.expect(owner.leader().Swept() && !owner.leader().Vouching(), "it goes on")
	c.nodes[3].expectValue("7", "missed")
}

func TestNoVouchingHidesARemovalWhoseTombstoneIsForgotten(t *testing.T) {
	c := withLaggard(t, 3, nil)
	owner := c.nodes[1]
	c.isolate(2)
	c.hold(1, 3)
	written := owner.write("shared", "empty")
	owner.remove("shared")
	owner.leader().SweepTombstones()
	c.run()
	c.release(1, 3)
	owner.leader().BeginVouching()
	c.run()
	c.expect(!written(), "a write is chosen that only the owner knows of")
}

func TestNoVouchingPassesAReadThatRanBeforeTheSweep(t *testing.T) {
	c := withLaggard(t, 3, nil)
	owner := c.nodes[1]
	owner.leader().StepDown()
	c.hold(3, 1)
	owner.slot().Campaign(nil)
	c.stopWhen(func() bool { return owner.leader() != nil }, 2)
	c.release(3, 1)
	read := owner.read()
	owner.leader().BeginVouching()
	c.run()
	c.expect(owner.leader().Serves() && !read(), "a read is answered though nothing has settled its register")
}

func TestAMoveEndsOnlyWhenMostNewMembersHaveTheSlot(t *testing.T) {
	c := withLaggard(t, 4, nil)
	c.isolate(1)
	owner := c.vouchFor(2)
	owner.moveTo(2, 3, 4)
	c.expect(owner.slot().Header().Is([]quorum.NodeID{2, 3, 4}) && owner.leader().Swept(), "a member that is behind holds the move up")

	c = withLaggard(t, 4, nil)
	c.isolate(1)
	owner = c.vouchFor(2)
	owner.leader().MoveTo([]quorum.NodeID{2, 3, 4})
	c.stopWhen(func() bool { return owner.slot().Header().Joint() }, 4)
	c.expect(owner.slot().Header().Joint(), "the move has ended with one whole copy")
}

// A read that waits can begin the vouching, and no answer to it says what a member has stored.
func TestARegisterIsSpreadThoughACohortHasDroppedTheAnswersToTheSweep(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.nodes[1].mustWrite("k", "v")
	c.isolate(1)
	owner := c.elect(2)
	owner.leader().BeginVouching()
	c.run()
	c.expect(owner.leader().Vouching() && owner.leader().Spread(key("k")), "a write would wait for good")
}

func TestARegisterIsNotSpreadBeforeANeededLaggardHasIt(t *testing.T) {
	c := withLaggard(t, 3, nil)
	c.isolate(2)
	l := c.nodes[1].leader()
	l.BeginVouching()
	c.run()
	c.expect(!l.Spread(key("7")), "the laggard counts without the register")
	c.run()
	c.expect(l.Spread(key("7")), "the laggard does not count with it")
}
