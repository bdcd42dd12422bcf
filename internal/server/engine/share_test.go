package engine

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table"
)

// The other two nodes stay as they were, and so go on sending to the engine that has yielded.
func TestAnEngineStoresAndAnswersNothingForASlotThatItHasYielded(t *testing.T) {
	g := newSlotRig(t)
	add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1}
	owner := g.owner()
	g.do(owner, Write, add)
	i := (owner + 1) % 3
	former := g.nodes[i]
	held, _ := former.Holding(0)

	digest := former.paxos.Slot(0).Registers().Digest()
	heir := g.yield(former)
	if got, _ := heir.Holding(0); got.Promise != held.Promise || got.Ballot != held.Ballot || heir.paxos.Slot(0).Registers().Digest() != digest {
		t.Errorf("the heir has %+v for %+v, or other records", got, held)
	}

	if status, _ := g.do(owner, Write, add); status != OK {
		t.Errorf("a write with two members ends with %d", status)
	}
	g.nodes.kill(owner)
	g.cut[0][owner], g.cut[1][owner], g.cut[2][owner] = true, true, true
	g.runFor(3 * time.Second)
	if s := former.paxos.Slot(0); s.Promise() != 0 || s.Registers().Digest() != (table.Digest{}) || g.owner() >= 0 {
		t.Errorf("unsafe: it has promised %d and its digest is %v; the owner is %d", s.Promise(), s.Registers().Digest(), g.owner())
	}
}

// yield passes the rig's slot to a new engine of the same node.
func (g *slotRig) yield(former *Node) (heir *Node) {
	config := former.cfg
	config.Shard = 1
	heir = New(config)
	heir.Advance(g.now, testEpoch.Add(g.now))
	former.cfg.Has, former.cfg.Home = func(uint16) bool { return false }, func(uint16) int { return 1 }
	former.Yield([]*Node{former, heir}, 1)
	return heir
}

func TestAnHeirVouchesForNothingUntilTheSlotsLastRecordsAreStored(t *testing.T) {
	g := newSlotRig(t)
	owner := g.nodes[g.owner()]
	add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1}
	owner.Submit(&Request{Kind: Write, Key: []byte{UserSpace, 'k'}, Op: add.Append(nil)})
	heir := g.yield(owner)
	if heir.Durable() {
		t.Error("unsafe: the heir takes a state for durable that is in no commit")
	}
	if _, due := heir.File().NextCommit(); !due {
		t.Fatal("the state is not to be stored")
	}
	heir.File().Stored()
	if heir.Advance(g.now, testEpoch.Add(g.now)); !heir.Durable() {
		t.Error("the heir still waits")
	}
}
