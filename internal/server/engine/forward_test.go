package engine

import (
	"testing"

	"github.com/regrid/regrid/internal/op"
)

func TestAWriteWithoutAnIDOutlastsAHiccup(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(idleTick)
	owner, via := g.owner(), (g.owner()+1)%3
	add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1}
	r := &Request{Kind: Write, Key: []byte("uk"), Op: add.Append(nil)}
	g.nodes[via].Submit(r)
	g.delayed[owner][via] = true
	g.until("the owner is suspected", func() bool { return !g.nodes[via].peer(NodeID(owner + 1)).alive })
	g.step()
	g.delayed[owner][via] = false
	if g.until("the write ends", func() bool { return r.transit == transit{} }); r.Status != OK {
		t.Errorf("the status is %d", r.Status)
	}
}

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
