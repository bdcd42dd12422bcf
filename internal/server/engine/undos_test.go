package engine

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/wire"
)

// setPair gives two keys a value in one transaction.
func (g *slotRig) setPair(value []byte) {
	both := op.Op{Code: op.Multi, Keys: wire.AppendBytes(nil, []byte("b"))}
	for at := range op.Place(2) {
		both.Items = wire.AppendBytes(both.Items, (&op.Op{Code: op.Set, Shape: op.Applied, Value: value, At: at}).Append(nil))
	}
	r := &Request{Kind: Write, Key: []byte("ua"), Op: both.Append(nil)}
	g.nodes[g.owner()].Submit(r)
	g.until("it has ended", func() bool { return g.ended(r) })
}

func (g *slotRig) undos() (count int) {
	for range g.nodes[g.owner()].leader().Slot().Registers().Undos {
		count++
	}
	return count
}

func TestTheUndosOfKeysInUseGoWithTheirNextWrites(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(timing.IdleTick)
	l := g.nodes[g.owner()].leader()
	before := l.Seq()
	const transactions = 20
	for range transactions {
		g.runFor(300 * time.Millisecond)
		g.setPair([]byte("small"))
	}
	const ballotsEach = 5 // one for the bundle, and two for each piece
	if ballots := l.Seq() - before; ballots > (transactions+1)*ballotsEach {
		t.Errorf("%d transactions have taken %d ballots", transactions, ballots)
	}
	if g.runFor(2 * time.Second); g.undos() > 0 {
		t.Error("some undos are left")
	}
}

func TestUndosGoSoonIfTheyHoldMuchOrAreMany(t *testing.T) {
	for _, many := range []bool{false, true} {
		g, value := newSlotRig(t), make([]byte, 5000)
		if g.runFor(timing.IdleTick); many {
			g.nodes[g.owner()].cfg.Limits.RestingKeys, value = 0, nil
		}
		g.setPair(value)
		if g.setPair(nil); g.undos() == 0 {
			t.Fatal("there are no undos")
		}
		if g.runFor(450 * time.Millisecond); g.undos() > 0 {
			t.Errorf("some are left (many: %v)", many)
		}
	}
}

func TestABusyNodeSpendsNoWriteOnUndosUntilItIsIdle(t *testing.T) {
	g := newSlotRig(t)
	for _, n := range g.nodes {
		n.cfg.Limits.BusyRate = 0
	}
	g.runFor(2 * timing.IdleTick)
	owner := g.nodes[g.owner()]
	registers, records := owner.leader().Slot().Registers(), owner.Stats().Records
	before := owner.paxos.Stats.Accepts
	const transactions, acceptsEach = 3, 3 // two pieces and the mark
	for range transactions {
		g.setPair([]byte("small"))
		g.runFor(5 * time.Second)
	}
	if accepts := owner.paxos.Stats.Accepts - before; accepts != transactions*acceptsEach || g.undos() > 0 || !registers.HasUndos() {
		t.Errorf("%d transactions have taken %d accepts, and left %d parts", transactions, accepts, g.undos())
	}
	owner.cfg.Limits.BusyRate = 1000
	if g.runFor(10 * time.Second); registers.HasUndos() || owner.Stats().Records != records+2 {
		t.Errorf("undos are left, or the mark: there are %d records more", owner.Stats().Records-records)
	}
}
