package engine

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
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
	records := former.Stats().Records

	config := former.cfg
	config.Shard = 1
	heir := New(config)
	if err := heir.paxos.Start(false); err != nil {
		t.Fatal(err)
	}
	heir.Advance(g.now, testEpoch.Add(g.now))
	former.cfg.Has = func(uint16) bool { return false }
	former.Yield(0, heir)
	if got, _ := heir.Holding(0); got.Promise != held.Promise || got.Ballot != held.Ballot || heir.Stats().Records != records {
		t.Errorf("the heir has %+v and %d records, for %+v and %d", got, heir.Stats().Records, held, records)
	}

	if status, _ := g.do(owner, Write, add); status != OK {
		t.Errorf("a write with two members ends with %d", status)
	}
	g.nodes.kill(owner)
	g.cut[0][owner], g.cut[1][owner], g.cut[2][owner] = true, true, true
	g.runFor(3 * time.Second)
	if s := former.paxos.Slot(0); s.Promise() != 0 || former.Stats().Records != 0 || g.owner() >= 0 {
		t.Errorf("unsafe: it has promised %d and holds %d records; the owner is %d", s.Promise(), former.Stats().Records, g.owner())
	}
}
