package paxos

import (
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// roll adds a part to a register, and drops the oldest of three, as a busy register does with its receipts.
func (n *node) roll(name string, data []byte) {
	l, registers := n.leader(), n.slot().Registers()
	c := table.Change{Key: key(name), Head: []byte("head"), Add: []table.Part{{ID: l.NextID(), Data: data}}}
	if parts := registers.Parts(registers.Get(c.Key)); parts.Len() == 3 {
		parts.Ascend(table.Ballot{}, func(oldest table.Part) bool {
			c.Drop = append(c.Drop, oldest.ID)
			return false
		})
	}
	l.Propose(&c, table.HashOf(c.Key))
	n.cluster.run()
}

// staggered returns three survivors of five, each of which has had more of a register's changes than the next.
func staggered(t *testing.T, partBytes int) *cluster {
	c := newCluster(t, 5, 5)
	for _, last := range []quorum.NodeID{5, 4, 3, 2} {
		c.nodes[1].roll("k", make([]byte, partBytes))
		c.nodes[1].roll("k", make([]byte, partBytes))
		c.hold(1, last)
	}
	c.isolate(1)
	c.isolate(5)
	return c
}

func (c *cluster) expectCopiesOf(digest table.Digest, ids ...quorum.NodeID) {
	c.Helper()
	for _, id := range ids {
		c.expect(c.nodes[id].slot().Registers().Digest() == digest, "node %d has another state", id)
	}
}

func TestMembersThatLackOnlyTheLastAcceptsCostATakeoverNoRoundTrip(t *testing.T) {
	for _, candidate := range []quorum.NodeID{2, 3, 4} {
		c := staggered(t, 10)
		latest := c.nodes[2].slot().Registers().Digest()
		c.onMail = func(_ route, e msg.Envelope, body msg.Body) {
			switch e.Kind {
			case msg.KindList, msg.KindFetch, msg.KindOffer, msg.KindDiffers:
				t.Errorf("the takeover by node %d needs a %T", candidate, body)
			default:
			}
		}
		owner := c.elect(candidate)
		c.expectCopiesOf(latest, 2, 3, 4)
		c.expect(owner.Stats.RepairWrites == 1, "%d registers count as split", owner.Stats.RepairWrites)
		owner.mustWrite("other", "new")
	}
}

func TestADifferenceOfMoreThanAPageIsListed(t *testing.T) {
	for _, candidate := range []quorum.NodeID{2, 3, 4} {
		c := staggered(t, 40<<10)
		latest := c.nodes[2].slot().Registers().Digest()
		c.onMail = func(_ route, _ msg.Envelope, body msg.Body) {
			c.expect(len(body.Append(nil)) < 96<<10, "a %T has more than a page and a part", body)
		}
		c.elect(candidate)
		c.expectCopiesOf(latest, 2, 3, 4)
	}
}

// Node 2 has restarted with its trust, and no longer knows at which ballot its copy is exact.
func TestAWriteIsFoundAtAMemberThatCannotSayHowFarItIs(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.hold(1, 3)
	c.nodes[1].mustWrite("k", "chosen")
	c.isolate(1)
	c.nodes[2].slot().fallBehind()
	c.elect(3).expectValue("k", "chosen")
}
