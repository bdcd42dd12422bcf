package repair

import (
	"testing"

	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

func TestAnUrgentCatchUpLeavesTheWindowToOthers(t *testing.T) {
	for p := range priorities {
		rig := parttest.New(t)
		r, node, learner := New(rig.Links, new(Windows), rig.Clock, &rig.Limits), rig.Node, rig.Connect(2).Peer
		l := rig.ServeAlone(0)
		l.MoveTo([]quorum.NodeID{1, 2})

		j := r.jobFor(l, learner)
		r.start(j, p)
		if err := node.Step(learner, msg.Envelope{Epoch: l.Epoch()}, &msg.Differs{}); err != nil {
			t.Fatal(err)
		}
		r.pageDue(j)
		if charged := r.window(learner).pages.lanes[ordinary].charged; (charged == 0) != (p != ordinary) {
			t.Errorf("a page of priority %d takes %d bytes of the ordinary lane", p, charged)
		}
	}
}
