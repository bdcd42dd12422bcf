package paxos

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
)

func (g *slotRig) largeWrite() op.Op {
	value := make([]byte, 2*g.limits.LargeChange)
	for i := range value {
		value[i] = byte(g.random.Uint32())
	}
	return op.Op{Code: op.Set, Value: value}
}

func TestALargeChangeDoesNotWaitForASlowDisk(t *testing.T) {
	for slow := range 3 {
		g := newSlotRig(t)
		g.stuck[slow] = true
		g.fill("uother", 1)
		g.runFor(slowCommit + 2*idleTick)
		if status, took := g.do(g.owner(), Write, g.largeWrite()); status != OK || took >= recallSparedAfter {
			t.Errorf("with disk %d slow, the write ended with status %d after %v", slow, status, took)
		}
	}
}

func TestReadsDoNotDelayTheRecallOfASparedMember(t *testing.T) {
	g := newSlotRig(t)
	owner, began := g.nodes[g.owner()], g.now
	g.stuck[g.owner()] = true
	set, get := g.largeWrite(), op.Op{Code: op.Get}
	write := &Request{Kind: Write, Key: []byte("uk"), Op: set.Append(nil)}
	owner.Submit(write)
	g.until("the write ends", func() bool {
		if g.now%(2*time.Millisecond) == 0 {
			owner.Submit(&Request{Key: []byte("uother"), Op: get.Append(nil)})
		}
		return write.transit == transit{}
	})
	if took := g.now - began; write.Status != OK || took > spareFor/4 {
		t.Errorf("the write ended with status %d after %v", write.Status, took)
	}
}
