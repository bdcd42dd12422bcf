package paxos

import (
	"bytes"
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

func TestAMatchingTakeoverStillFindsAWriteThatOneElectorAloneHas(t *testing.T) {
	for candidate := quorum.NodeID(3); candidate <= 5; candidate++ {
		c := newCluster(t, 5, 5)
		c.hold(1, 4, 5)
		c.nodes[1].mustWrite("k", "new")
		c.isolate(1)
		c.isolate(2)
		c.elect(candidate).expectValue("k", "new")
	}
}

// Node 3 promises, goes back to an old disk and is trusted again, and the candidate hears nothing of that.
func TestAMatchDoesNotCountOnceItsMemberHasBeenNamedAgain(t *testing.T) {
	c := newCluster(t, 5, 5)
	candidate, old := c.nodes[2], bytes.Clone(c.nodes[3].disk)
	c.hold(1, 2)
	c.hold(2, 1, 4, 5)
	c.nodes[3].peers.Peer(1).Suspect = true
	candidate.slot().Succeed(0)
	c.run()
	c.expect(candidate.slot().candidate.elector(candidate.peers.Peer(3)).matches, "node 3 has not promised")

	c.nodes[2] = nil
	forgetful := c.reboot(3, old)
	c.nodes[2] = candidate
	c.expect(forgetful.slot().Trusted() && forgetful.slot().Promise() < candidate.slot().Promise(), "node 3 could not promise that epoch again")
	c.nodes[4].peers.Peer(1).Suspect = true
	c.deliver(c.release(2, 4)...)
	c.expect(c.nodes[4].slot().Promise() == candidate.slot().Promise(), "node 4 has not promised")
	c.expect(candidate.count(Elected) == 0, "a forgotten promise has counted")
}

func TestAFirstSweepWithAnotherDigestIsExceptedFromItsBatch(t *testing.T) {
	c := newCluster(t, 3, 3)
	member := c.nodes[3]
	s := member.slot()
	for digest, excepted := range map[table.Digest]int{{}: 1, s.registers.Digest(): 0} {
		member.Tally.Reset()
		err := member.Step(member.peers.Peer(2), msg.Envelope{Kind: msg.KindAdopt, Slot: s.id, Epoch: s.Promise() + 1}, &msg.Adopt{Digest: digest})
		var answer msg.BatchStored
		answered := member.Tally.Stored(&msg.EndBatch{Accepts: 1}, &answer)
		c.expect(err == nil && answered && len(answer.Except) == excepted, "the answer excepts %v", answer.Except)
	}
}
