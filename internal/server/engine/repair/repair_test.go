package repair

import (
	"math/rand/v2"
	"testing"

	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

// serveAlone has a node found a slot of which it is the only member, and take it over.
func serveAlone(t *testing.T, node *paxos.Node, self *quorum.Peer) *paxos.Leader {
	node.Found(0, []quorum.NodeID{self.ID})
	node.Slot(0).Campaign(nil)
	for out := &node.Output; !node.Slot(0).Leader().Serves(); node.EndBatch() {
		mail := append(out.Send, out.AfterSync...)
		out.Send, out.AfterSync = nil, nil
		if len(mail) == 0 {
			t.Fatal("the node does not serve")
		}
		for _, m := range mail {
			r := wire.NewReader(m.Data)
			e := msg.ReadEnvelope(&r)
			body, err := msg.NewDecoder().Body(e.Kind, &r)
			if err != nil || node.Step(self, e, body) != nil {
				t.Fatalf("the node cannot read its own %T", body)
			}
		}
	}
	return node.Slot(0).Leader()
}

func TestAnUrgentCatchUpLeavesTheWindowToOthers(t *testing.T) {
	for _, urgent := range []bool{false, true} {
		var peers quorum.Directory
		self, learner := peers.Peer(1), peers.Peer(2)
		self.Incarnation, learner.Incarnation, learner.Alive = 1, 2, true
		clock, limits, random := new(timing.Clock), limit.Default(), rand.New(rand.NewPCG(1, 2))
		r := New(link.New(self, 1, &peers, clock, &limits, random), clock, &limits)
		node := paxos.NewNode(self, &peers, paxos.Limits{Page: delta.Limits{Records: 8, Bytes: 1 << 10, Parts: 8}}, random)
		node.Table.BucketRecords = limits.BucketRecords
		l := serveAlone(t, node, self)
		l.MoveTo([]quorum.NodeID{1, 2})

		j := r.jobFor(l, learner)
		r.start(j, urgent)
		if err := node.Step(learner, msg.Envelope{Epoch: l.Epoch()}, &msg.Differs{}); err != nil {
			t.Fatal(err)
		}
		r.pageDue(j)
		if charged := r.windows.At(learner.Index).charged; (charged == 0) != urgent {
			t.Errorf("a page that is urgent (%t) takes %d bytes of the window", urgent, charged)
		}
	}
}
