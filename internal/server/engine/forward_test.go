package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/wire"
)

func TestAWriteWithoutAnIDOutlastsAHiccup(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(timing.IdleTick)
	owner, via := g.owner(), (g.owner()+1)%3
	add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1}
	r := &Request{Kind: Write, Key: []byte("uk"), Op: add.Append(nil)}
	g.nodes[via].Submit(r)
	g.delayed[owner][via] = true
	g.until("the owner is suspected", func() bool { return !g.nodes[via].Hears(NodeID(owner + 1)) })
	g.step()
	g.delayed[owner][via] = false
	g.until("the write ends", func() bool { return g.ended(r) })
	if r.Status != OK {
		t.Errorf("the status is %d", r.Status)
	}
}

func TestAResentWriteIsNeverSaidNotToHaveRun(t *testing.T) {
	for _, fault := range []op.Fault{op.IDExpired, op.LaneMovedOn, op.Indexing, op.Damaged} {
		g := newSlotRig(t)
		g.runFor(timing.IdleTick)
		n, r := g.nodes[(g.owner()+1)%3], &Request{Kind: WriteOnce, Key: []byte("uk")}
		n.Submit(r)
		g.recall(int(n.cfg.ID - 1))
		var ticket uint64
		for _, frame := range n.Flush().Frames {
			for _, body := range messagesOf(t, frame.Data) {
				if try, ok := body.(*msg.Forward); ok {
					ticket = try.Ticket
				}
			}
		}
		n.router.OnReply(n.router.Owner(0), &msg.Reply{Ticket: ticket, Reply: op.AppendFault(nil, fault)})
		if r.Status != Unknown {
			t.Errorf("after %q the status is %d", fault, r.Status)
		}
	}
}

func messagesOf(t *testing.T, frame []byte) (bodies []msg.Body) {
	for r := wire.NewReader(frame[link.FramePrefix:]); r.Len() > 0; {
		message := wire.NewReader(r.Bytes())
		body, err := msg.NewDecoder().Body(msg.ReadEnvelope(&message).Kind, &message)
		if err != nil {
			t.Fatal(err)
		}
		bodies = append(bodies, body)
	}
	return bodies
}

func TestAnOwnerDoesNotRunWhatItsSenderHasGivenUpOn(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(time.Second)
	owner, via := g.owner(), (g.owner()+1)%3
	before := g.nodes[owner].Stats().Operations
	add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1}
	g.nodes[via].Submit(&Request{Kind: Write, Key: []byte("uk"), Op: add.Append(nil)})
	g.delayed[via][owner] = true
	g.step()
	g.now += time.Second // All nodes pause, with the request on its way.
	g.step()
	g.delayed[via][owner] = false
	g.runFor(time.Second)
	if ran := g.nodes[owner].Stats().Operations - before; ran != 0 || g.owner() != owner {
		t.Errorf("%d operations ran, and node %d owns the slot", ran, g.owner())
	}
}

type previews []string

func (p *previews) Preview(reply []byte) { *p = append(*p, string(reply)) }

func TestOnlyAWriteThatCannotRunAgainHasItsReplyPreviewed(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(timing.IdleTick)
	add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1}
	for via := range g.nodes {
		var shown, want previews
		r := &Request{Kind: Write, Key: []byte("uk"), Op: add.Append(nil), TakesPreview: true, Context: &shown}
		g.nodes[via].Submit(r)
		if g.until("the write ends", func() bool { return g.ended(r) }); via == g.owner() {
			want.Preview(r.Reply)
		}
		if r.Status != OK || !slices.Equal(shown, want) {
			t.Errorf("node %d gave the status %d, and showed %q in place of %q", via, r.Status, shown, want)
		}
	}
}
