package paxos

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/wire"
)

func TestAMemberRemovesWhatTheOwnerHasForgottenAPageAtATime(t *testing.T) {
	const keys, keptEvery = 2000, 100
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[3]
	for i := range keys {
		owner.propose(fmt.Sprint(i), "old")
	}
	c.run()
	c.isolate(3)
	for i := range keys {
		if i%keptEvery == 0 {
			owner.mustWrite(fmt.Sprint(i), "new")
		} else {
			owner.remove(fmt.Sprint(i))
		}
	}
	owner.leader().SweepTombstones()
	c.run()

	before := member.Stats.Accepts
	c.onMail = func(route, msg.Envelope, msg.Body) {
		stored := int(member.Stats.Accepts - before)
		c.expect(stored <= 2*member.limits.Page.Records, "one message has changed %d registers", stored)
		before = member.Stats.Accepts
	}
	c.rejoin(3)
	c.expect(owner.leader().Follower(owner.peers.Peer(3)).State == Current, "the member is not caught up")
	c.expect(member.slot().Registers().Records() > keys/4, "one sweep has forgotten all tombstones")
	for member.ForgetTombstones() {
	}
	c.expect(member.slot().Registers().Records() == 1+keys/keptEvery, "the member keeps removed registers")
}

// withCrowdedMember returns three members. The last has yet to return, and has missed a change of all parts of a register.
// It has room for so many bytes more.
func withCrowdedMember(t *testing.T, room int64) *cluster {
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[3]
	owner.proposeParts("a", 40, 10_000)
	c.run()
	member.MemoryLimit = member.Table.Used() + room
	c.isolate(3)
	owner.remove("a")
	owner.proposeParts("a", 40, 10_000)
	c.run()
	return c
}

func TestAMemberWithNoRoomForADraftIsRefilled(t *testing.T) {
	c := withCrowdedMember(t, 150_000)
	c.rejoin(3)
	owner := c.nodes[1]
	f := owner.leader().Follower(owner.peers.Peer(3))
	c.expect(f.State == Current && f.Trusted, "the member is %+v", f)
	c.isolate(2)
	owner.mustWrite("k", "v")
}

func TestAMemberThatFitsNoNewStateKeepsItsVoteAndCatchesUpLater(t *testing.T) {
	c := withCrowdedMember(t, -150_000)
	c.rejoin(3)
	c.expect(c.nodes[3].slot().Trusted(), "it has given up its vote for nothing")
	owner := c.nodes[1]
	current := func() bool { return owner.leader().Follower(owner.peers.Peer(3)).State == Current }
	c.expect(!current(), "it counts as current without the state")
	c.nodes[3].MemoryLimit += 1 << 20
	owner.events = nil // The rig has no word for a full peer, and has used up its pages.
	c.isolate(3)
	c.rejoin(3)
	c.expect(current(), "with room, it is %+v", owner.leader().Follower(owner.peers.Peer(3)))
}

func TestAMemberKeepsItsStateUntilALaterOneIsChosen(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[3]
	owner.proposeParts("a", 40, 10_000)
	c.run()
	member.limitDisk(150_000)
	c.isolate(3)
	c.hold(1, 2)
	owner.proposeParts("a", 40, 10_000)
	c.run()
	registers := member.slot().Registers()
	before := registers.Digest()
	c.rejoin(3)
	c.expect(registers.Digest() == before, "unsafe: the state is shed")
	c.deliver(c.release(1, 2)...)
	owner.leader().CatchUp(owner.peers.Peer(3), false)
	c.run()
	c.expect(registers.Digest() == owner.slot().Registers().Digest(), "the member is not caught up")
}

func TestAMemberKeepsItsVoteWhileItMakesRoom(t *testing.T) {
	c := withCrowdedMember(t, 150_000)
	c.onMail = func(route, msg.Envelope, msg.Body) {
		c.expect(c.nodes[3].slot().Trusted(), "the slot bears one failure fewer")
	}
	c.rejoin(3)
	c.expect(c.nodes[3].slot().Registers().Digest() == c.nodes[1].slot().Registers().Digest(), "the member is not caught up")
}

func TestAMemberForksNoMoreThanItsDiskCanTakeAtOnce(t *testing.T) {
	c := withCrowdedMember(t, 1<<30)
	member := c.nodes[3]
	registers := member.slot().Registers()
	member.limitDisk(150_000)
	most := registers.Bytes() + 150_000
	c.onMail = func(route, msg.Envelope, msg.Body) {
		c.expect(registers.Bytes() <= most, "the slot takes %d bytes", registers.Bytes())
	}
	c.rejoin(3)
	c.expect(registers.Digest() == c.nodes[1].slot().Registers().Digest(), "the member is not caught up")
}

func TestALatePageShedsNothing(t *testing.T) {
	c := withCrowdedMember(t, 1<<30)
	owner, member := c.nodes[1], c.nodes[3]
	late := msg.Repair{Chosen: owner.leader().chosenForAll()}
	owner.slot().supply(delta.Want{Key: key("a"), Within: delta.AllIDs}, &late.Page)
	late.State.Ballot = owner.leader().ballot()
	encoded := wire.NewReader(late.Append(nil))
	late.Read(&encoded)
	c.rejoin(3)
	owner.proposeParts("a", 1, 10_000)
	c.run()
	member.limitDisk(0)
	c.onMail = func(route, msg.Envelope, msg.Body) {
		c.expect(member.slot().Registers().Get(key("a")).Live(), "unsafe: the latest state is shed")
	}
	c.tell(1, 3, owner.leader().Epoch(), &late)
	owner.mustWrite("k", "v")
}

// fillWithAll puts a node at its brim, beside members whose disks are full too.
func (n *node) fillWithAll(reserve int) {
	n.DiskAtBrim, n.DiskReserve = true, reserve
	for _, m := range n.slot().Header().Members {
		m.Peer.DiskFull = true
	}
}

// withLostWrite has node 1 alone store a write of "k" at its brim, and node 2 take the slot over without that.
// A head that begins with a dash has no value.
func withLostWrite(t *testing.T, reserve int, write func(former *node)) (c *cluster, former *node) {
	c = newCluster(t, 3, 3)
	former = c.nodes[1]
	former.mustWrite("k", "a long value")
	former.HasValue = func(head []byte) bool { return !bytes.HasPrefix(head, []byte("-")) }
	former.fillWithAll(reserve)
	c.hold(1, 2, 3)
	write(former)
	c.run()
	c.isolate(1)
	c.release(1, 2)
	c.release(1, 3)
	c.elect(2)
	return c, former
}

func TestAMemberAtItsBrimUndoesALostWrite(t *testing.T) {
	lost := map[string]func(*node){
		"delete":    func(n *node) { n.propose("k", "-") },
		"removal":   func(n *node) { n.remove("k") },
		"overwrite": func(n *node) { n.propose("k", "short") },
	}
	for name, write := range lost {
		t.Run(name, func(t *testing.T) {
			c, former := withLostWrite(t, 100, write)
			c.rejoin(1)
			former.expectValue("k", "a long value")
			c.isolate(3)
			c.nodes[2].mustWrite("k", "-")
		})
	}
}

func TestAMemberAtItsBrimTakesWhatHasFollowedTheStateBeforeALostDelete(t *testing.T) {
	for _, next := range []string{"-with a receipt", "tidied"} {
		c, former := withLostWrite(t, 100, func(n *node) { n.propose("k", "-") })
		c.nodes[2].mustWrite("k", next)
		c.rejoin(1)
		former.expectValue("k", next)
	}
}

func TestUndoingALostWriteHasItsOwnLimit(t *testing.T) {
	c, former := withLostWrite(t, 5, func(n *node) { n.propose("k", "-") })
	c.rejoin(1)
	former.expectValue("k", "-")
}

func TestTheLimitOnUndoingHoldsForAllStatesTogether(t *testing.T) {
	c := newCluster(t, 3, 3)
	former, keys := c.nodes[1], []string{"a", "b", "c"}
	for _, name := range keys {
		former.mustWrite(name, "a long value")
	}
	former.fillWithAll(20)
	c.hold(1, 2, 3)
	for _, name := range keys {
		former.propose(name, "short")
	}
	c.run()
	c.isolate(1)
	c.release(1, 2)
	c.release(1, 3)
	c.elect(2)
	c.rejoin(1)
	taken := 0
	for _, name := range keys {
		if string(former.slot().Registers().Get(key(name)).Head()) != "short" {
			taken++
		}
	}
	if taken != 1 {
		t.Errorf("with room for one state it has taken %d", taken)
	}
}

func TestTheReserveIsOnlyForSlotsWithoutAMajorityWithRoom(t *testing.T) {
	c, former := withLostWrite(t, 100, func(*node) {})
	for _, m := range former.slot().Header().Members {
		m.Peer.DiskFull = false
	}
	c.nodes[2].peers.Peer(1).DiskFull = true
	c.nodes[2].mustWrite("k", "a much longer value")
	c.nodes[2].mustWrite("new", "v")
	c.rejoin(1)
	former.expectValue("k", "a long value")
	former.expectValue("new", "")

	c.isolate(3)
	c.nodes[2].leader().CatchUp(c.nodes[2].peers.Peer(1), false)
	c.run()
	c.nodes[2].mustWrite("k", "-")
	former.expectValue("new", "v")
}
