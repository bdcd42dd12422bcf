package paxos

import (
	"testing"

	"github.com/regrid/regrid/internal/op"
)

func TestAResentWriteIsNeverSaidNotToHaveRun(t *testing.T) {
	for _, fault := range []op.Fault{op.IDExpired, op.LaneMovedOn, op.Indexing, op.Damaged} {
		g := newSlotRig(t)
		g.runFor(idleTick)
		n, r := g.nodes[(g.owner()+1)%3], &Request{Kind: WriteOnce, Key: []byte("uk")}
		n.Submit(r)
		rt := n.route(0)
		n.recall(rt)
		n.pump(rt)
		n.takeReply(rt.owner, r.transit.ticket, answered, op.AppendFault(nil, fault))
		if r.Status != Unknown {
			t.Errorf("after %q the status is %d", fault, r.Status)
		}
	}
}
