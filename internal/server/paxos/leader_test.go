package paxos

import (
	"bytes"
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

func (c *cluster) unstick(id quorum.NodeID) {
	c.nodes[id].stuck = false
	c.run()
}

func TestAWriteWaitsForTheDisksOfAMajority(t *testing.T) {
	c := newCluster(t, 5, 5)
	for _, n := range c.nodes[1:4] {
		n.stuck = true
	}
	passed := c.nodes[1].write("k", "v")
	c.expect(!passed(), "two disks of five have chosen a write")
	c.unstick(2)
	c.expect(passed(), "three disks of five have not, without the owner's")
}

// The caller has not reported the end of the last link, as it should have.
func TestAnAnswerDoesNotOutlastItsIncarnation(t *testing.T) {
	c := newCluster(t, 5, 5)
	for _, n := range c.nodes[3:6] {
		n.stuck = true
	}
	owner := c.nodes[1]
	passed := owner.write("k", "v")
	owner.PeerConnected(owner.peers.Peer(2), c.nodes[2].self.Incarnation+1)
	c.unstick(3)
	c.expect(!passed(), "a write is chosen with the answer of a member that may have forgotten it")
}

func TestAReadWaitsForAMajorityThatAnswersAfterIt(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner := c.nodes[1]
	c.hold(2, 1)
	c.hold(3, 1)
	first := owner.read()
	early := c.release(2, 1)
	c.hold(2, 1)
	second := owner.read()
	c.expect(!first(), "the owner alone has confirmed a read")
	c.deliver(early...)
	c.deliver(early...)
	c.expect(first() && !second(), "the first read has passed: %t; the second: %t", first(), second())
}

func TestAReadIsNotConfirmedByAnEarlierWrite(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.hold(1, 3)
	c.hold(2, 1)
	written := c.nodes[1].write("k", "v")
	c.hold(1, 2)
	read := c.nodes[1].read()
	c.deliver(c.release(2, 1)...)
	c.expect(written() && !read(), "the write has passed: %t; the read: %t", written(), read())
}

func TestAReadWaitsForTheStateThatItShows(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.nodes[2].stuck, c.nodes[3].stuck = true, true
	c.nodes[1].write("k", "v")
	passed := c.nodes[1].read()
	c.expect(!passed(), "a read has shown a state that is not chosen")
	c.unstick(2)
	c.expect(passed(), "the read never passes")
}

func TestAnOwnerThatHasBeenReplacedAnswersNothing(t *testing.T) {
	for _, ask := range []func(*node) func() bool{(*node).read, func(n *node) func() bool { return n.write("k", "stale") }} {
		c := newCluster(t, 3, 3)
		for _, n := range c.nodes[2:] {
			c.hold(n.id, 1)
			n.peers.Peer(1).Suspect = true
		}
		c.elect(2).mustWrite("k", "v")
		c.release(2, 1)
		c.release(3, 1)
		c.expect(!ask(c.nodes[1])() && c.nodes[1].leader() == nil, "the former owner goes on")
		c.nodes[3].expectValue("k", "v")
	}
}

func TestAMemberVouchesForNothingAfterAGap(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner := c.nodes[1]
	c.hold(1, 2, 3)
	first := owner.write("a", "1")
	c.release(1, 2)
	c.hold(1, 2)
	second := owner.write("b", "2")
	afterTheGap := c.release(1, 2)
	c.hold(1, 2) // This keeps the catch-up back.
	c.deliver(afterTheGap...)
	c.expect(!first() && !second(), "a write is chosen that only the owner holds")
	c.deliver(c.release(1, 2)...)
	c.expect(first() && second(), "the catch-up has not chosen the writes")
	c.nodes[2].expectValue("a", "1")
}

func TestABatchIsNotAnsweredWithoutAllItsQuestions(t *testing.T) {
	c := newCluster(t, 3, 3)
	l := c.nodes[1].leader()
	accept := &msg.Accept{Previous: l.Seq(), State: state("k", "v", table.Ballot{Epoch: l.Epoch(), Seq: l.Seq() + 1})}
	c.tell(1, 2, l.Epoch(), accept, &msg.Confirm{})
	answers := c.tell(1, 2, l.Epoch(), &msg.EndBatch{Accepts: 1, Confirms: 1})
	c.expect(len(answers) == 0, "the answers are %v", answers)
}

func TestAnAnswerToALaterBatchDoesNotCoverALostOne(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.hold(1, 2, 3)
	passed := c.nodes[1].write("k", "v")
	c.tell(2, 1, 0, &msg.BatchStored{BatchAnswer: msg.BatchAnswer{Number: c.nodes[1].sent.open}})
	c.expect(!passed(), "a write is chosen that only the owner holds")
}

// The member has missed an accept, and so refuses the next. The confirm beside that one
// holds all the same, and nothing would ask for it again.
func TestARefusedAcceptDoesNotHideAConfirm(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner := c.nodes[1]
	c.isolate(3)
	c.hold(1, 2)
	owner.write("a", "1")
	c.release(1, 2)
	owner.propose("b", "2")
	c.expect(owner.read()(), "the read never passes")
}

func TestAnswersAreForgottenWithTheirLink(t *testing.T) {
	c := newCluster(t, 5, 5)
	c.hold(1, 3, 4, 5)
	passed := c.nodes[1].write("k", "v")
	c.isolate(2)
	c.deliver(c.release(1, 3)...)
	c.expect(!passed(), "the answer of a node that may have been replaced has counted")
}

func TestARebootedMemberCountsOnlyOnceTheOthersHaveNamedIt(t *testing.T) {
	c := newCluster(t, 3, 3)
	old := bytes.Clone(c.nodes[3].disk)
	c.nodes[1].mustWrite("forgotten", "v")
	c.hold(1, 2)
	rebooted := c.reboot(3, old)
	written, read := c.nodes[1].write("k", "v"), c.nodes[1].read()
	rebooted.expectValue("k", "v")
	c.expect(!written() && !read() && !rebooted.slot().Trusted(), "the rebooted member has counted")
	c.deliver(c.release(1, 2)...)
	c.isolate(2)
	c.nodes[1].mustWrite("k", "w")
}

func TestAMemberIsAskedToConfirmOnlyOnceItIsTrusted(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.isolate(3)
	c.nodes[3].stuck = true
	c.rejoin(3)
	c.hold(1, 2, 3)
	passed := c.nodes[1].read()
	c.expect(len(only(msg.KindConfirm, c.release(1, 3))) == 0, "a member was asked that has shown no grant on its link")
	c.unstick(3)
	c.expect(passed(), "it is not asked once it has")
}

func TestARebootedOwnerDoesNotCountItself(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner := c.reboot(1, c.nodes[1].disk)
	owner.slot().Campaign(nil)
	c.stopWhen(func() bool { return owner.leader().Serves() }, 2, 3)
	c.hold(3, 1)
	round := owner.leader().asked + 1
	owner.read()
	_, confirmed := owner.leader().Progress()
	c.expect(confirmed < round, "one trusted member of three has confirmed a read")
}

// A member's answers wait for its disk, so each accept would add to a queue there.
func TestAMemberWithAStalledDiskIsSentNoAccepts(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, stalled := c.nodes[1], c.nodes[1].peers.Peer(3)
	c.nodes[3].stuck, stalled.Stalled = true, true
	for range 10 {
		owner.mustWrite("k", "v")
	}
	c.expect(len(c.nodes[3].unsynced) == 0, "%d answers wait for its disk", len(c.nodes[3].unsynced))
	c.expect(owner.count(Lagging) == 1, "it is reported as lagging %d times", owner.count(Lagging))
}

func TestAJointHeaderNeedsAMajorityOfBothSets(t *testing.T) {
	for _, silent := range [][]quorum.NodeID{{2, 3}, {4, 5}} {
		c := newCluster(t, 5, 3)
		owner := c.nodes[1]
		owner.leader().MoveTo([]quorum.NodeID{1, 4, 5})
		c.stopWhen(func() bool { return owner.slot().Header().Joint() }, silent...)
		passed := owner.write("k", "v")
		c.expect(owner.slot().Header().Joint() && !passed(), "the move has gone on without nodes %v", silent)
		c.unstick(silent[0])
		c.expect(passed() && owner.slot().Header().Is([]quorum.NodeID{1, 4, 5}), "the move has not ended")
	}
}

// stopWhen runs the cluster, and stops some disks before they get anything that is sent once a condition holds.
func (c *cluster) stopWhen(holds func() bool, ids ...quorum.NodeID) {
	c.onMail = func(route, msg.Envelope, msg.Body) {
		for _, id := range ids {
			c.nodes[id].stuck = holds()
		}
	}
	c.run()
	c.onMail = nil
}

func TestAFormerMemberKeepsTheSlotUntilTheHeaderWithoutItIsChosen(t *testing.T) {
	c := newCluster(t, 5, 3)
	owner, former := c.nodes[1], c.nodes[2]
	owner.leader().MoveTo([]quorum.NodeID{1, 4, 5})
	c.stopWhen(func() bool { return owner.slot().Header().Is([]quorum.NodeID{1, 4, 5}) }, 4, 5)
	former.slot().AskOwner()
	c.run()
	c.expect(owner.leader().Shedding() && former.slot().Held(), "the slot has been dropped")
	c.unstick(4)
	c.expect(!former.slot().Held(), "the slot is never dropped")
}

func TestATombstoneWaitsForAChosenHeaderThatCoversIt(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, l := c.nodes[1], c.nodes[1].leader()
	owner.mustWrite("k", "v")
	c.expect(!l.Remove(key("k"), quorum.Bases{Version: 7}) && !l.Remove(key("k"), quorum.Bases{Horizon: 9}), "no header covers the register, and it is removed")
	c.hold(1, 2, 3)
	l.Cover(quorum.Bases{Version: 7, Horizon: 9})
	c.run()
	c.expect(!l.Remove(key("k"), quorum.Bases{Version: 7, Horizon: 9}), "the header is not chosen, and the register is removed")
	c.deliver(c.release(1, 2)...)
	c.expect(l.Remove(key("k"), quorum.Bases{Version: 7, Horizon: 9}), "the register is never removed")
}

func TestAnOwnerResignsOnlyWhenItsRepliesHaveLeft(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner := c.nodes[1]
	c.hold(1, 2, 3)
	passed := owner.write("k", "v")
	owner.leader().HandOver(owner.peers.Peer(2))
	c.run()
	c.expect(owner.leader() != nil && !owner.leader().Serves(), "the owner has not paused")
	c.deliver(c.release(1, 2)...)
	c.expect(passed() && owner.leader() == nil, "the owner has not resigned")
}
