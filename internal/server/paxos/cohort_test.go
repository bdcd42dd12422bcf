package paxos

import (
	"testing"
	"unsafe"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

func TestAWriteNeedsTwoCacheLinesOfItsLeader(t *testing.T) {
	// Go's size class of 512 bytes starts each object at a line.
	if hot, all := unsafe.Sizeof(replication{}), unsafe.Sizeof(Leader{}); hot > 128 || all <= 480 || all > 512 {
		t.Errorf("a leader takes %d bytes, of which a write needs %d", all, hot)
	}
}

func TestHeldAnswersCountByTheHeaderOfTheirArrival(t *testing.T) {
	c := newCluster(t, 5, 5)
	owner := c.nodes[1]
	c.hold(1, 2, 3, 5)
	passed := owner.write("k", "v")
	owner.moveTo(1, 2, 3)
	c.deliver(c.release(1, 5)...)
	c.expect(!passed(), "unsafe: a write is chosen without a majority of the new members")
	c.deliver(c.release(1, 2)[0])
	c.expect(passed(), "the answer that makes a majority of both sets is dropped")
}

func TestAHeldAnswerEndsWithItsLink(t *testing.T) {
	c := newCluster(t, 5, 5)
	owner := c.nodes[1]
	c.hold(1, 3, 4, 5)
	owner.write("k", "v")
	c.isolate(2)
	c.deliver(c.release(1, 3)...)
	c.deliver(c.release(1, 4)...)
	stored := owner.leader().follower(owner.peers.Peer(2)).stored
	c.expect(stored == 0, "unsafe: the next run of a member would count as having stored through %d", stored)
}

func TestACatchUpMakesAMajorityWithHeldAnswers(t *testing.T) {
	c := newCluster(t, 5, 5)
	c.isolate(3)
	c.hold(1, 4, 5)
	passed := c.nodes[1].write("k", "v")
	c.expect(!passed(), "two of five choose a write")
	c.rejoin(3)
	c.expect(passed(), "three of five have stored a write, and it is not chosen")
}

func TestQuestionsToASilentMemberAreBounded(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner := c.nodes[1]
	c.hold(1, 2, 3)
	const each = mostQuestions / 4
	for range 8 {
		for range each {
			owner.leader().askToConfirm()
		}
		owner.EndBatch()
		owner.Output.ClearMail()
	}
	kept := owner.sent.of(owner.peers.Peer(2)).owes[confirms].total
	c.expect(kept == mostQuestions+each, "%d questions are kept", kept)
}

// swornOwner returns node 1, whose next read will poll.
func (c *cluster) swornOwner() *node {
	owner := c.nodes[1]
	for range 2 { // The first learns the counts.
		c.expect(owner.read()(), "a read is not answered")
	}
	return owner
}

// confirmsOf returns how many confirms one read takes.
func (c *cluster) confirmsOf(owner *node) (count int) {
	c.onMail = func(_ route, e msg.Envelope, _ msg.Body) {
		if e.Kind == msg.KindConfirm {
			count++
		}
	}
	c.expect(owner.read()(), "a read is not answered")
	c.onMail = nil
	return count
}

// promiseElsewhere has a node raise its promise in another slot.
func (c *cluster) promiseElsewhere(id quorum.NodeID) {
	s := c.nodes[id].open(1)
	s.raisePromise(s.Promise() + 1)
}

func TestPollsRestWhileMembersRaisePromises(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner := c.swornOwner()
	c.expect(c.confirmsOf(owner) == 0, "a sworn owner sends confirms")
	owner.limits.Calm = 5
	c.promiseElsewhere(2)
	for range owner.limits.Calm {
		c.expect(c.confirmsOf(owner) == 2, "an owner polls just after a promise")
	}
	c.expect(c.confirmsOf(owner) == 0, "an owner does not go back to polls")
}

func TestAPollNeedsOnlyAMajority(t *testing.T) {
	c := newCluster(t, 5, 5)
	owner := c.swornOwner()
	c.hold(1, 2, 3)
	c.expect(c.confirmsOf(owner) == 0, "two silent members stop the polls")
	c.hold(1, 4)
	c.expect(!owner.read()(), "unsafe: two of five confirm a read")
}

func TestAPollSpeaksOnlyForMembersThatHaveConfirmed(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner := c.swornOwner()
	// Node 3 promises a higher epoch. The owner hears its new count, but not its refusal.
	c.nodes[3].slot().raisePromise(owner.leader().Epoch() + 1)
	c.tell(3, 1, 0, &msg.Polled{Promises: c.nodes[3].promises.Load()})
	c.hold(3, 1)
	c.expect(owner.read()(), "two of three confirm no read")
	c.release(3, 1)
	c.nodes[2].slot().raisePromise(owner.leader().Epoch() + 1)
	c.hold(1, 2)
	c.expect(!owner.read()(), "unsafe: a read is answered after a majority has promised a higher epoch")
}

func TestAYesFromBeforeAPromiseSwearsNoOwnerIn(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner := c.nodes[1]
	c.hold(2, 1)
	c.hold(3, 1)
	batch := owner.sent.open
	owner.read()
	for _, id := range []quorum.NodeID{2, 3} {
		c.nodes[id].slot().raisePromise(owner.leader().Epoch() + 1)
		c.release(id, 1)
		c.tell(id, 1, 0, &msg.Polled{Number: batch, Promises: c.nodes[id].promises.Load()})
	}
	for _, id := range []quorum.NodeID{2, 3} {
		c.tell(id, 1, 0, &msg.BatchConfirmed{BatchAnswer: msg.BatchAnswer{Number: batch}})
	}
	c.expect(!owner.read()(), "unsafe: a read is answered after a majority has promised a higher epoch")
}
