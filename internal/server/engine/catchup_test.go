package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/timing"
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
		g.do(g.owner(), Write, g.largeWrite()) // Only a rewrite spares members.
		g.stuck[slow] = true
		g.fill("uother", 1)
		g.runFor(slowCommit + 2*timing.IdleTick)
		if status, took := g.do(g.owner(), Write, g.largeWrite()); status != OK || took >= recallSparedAfter {
			t.Errorf("with disk %d slow, the write ended with status %d after %v", slow, status, took)
		}
	}
}

func TestReadsDoNotDelayTheRecallOfASparedMember(t *testing.T) {
	g := newSlotRig(t)
	g.do(g.owner(), Write, g.largeWrite())
	owner, began := g.nodes[g.owner()], g.now
	g.stuck[g.owner()] = true
	set, get := g.largeWrite(), op.Op{Code: op.Get}
	write := &Request{Kind: Write, Key: []byte("uk"), Op: set.Append(nil)}
	owner.Submit(write)
	g.until("the write ends", func() bool {
		if g.now%(2*time.Millisecond) == 0 {
			owner.Submit(&Request{Key: []byte("uother"), Op: get.Append(nil)})
		}
		return g.ended(write)
	})
	if took := g.now - began; write.Status != OK || took > spareFor/4 {
		t.Errorf("the write ended with status %d after %v", write.Status, took)
	}
}

// member returns what the owner reports of a node.
func (g *slotRig) member(i int) (m MemberReport) {
	g.nodes[g.owner()].Report(func(r *SlotReport) { m = r.Members[i] })
	return m
}

func TestASparedMemberIsExcusedOnlyForAWhile(t *testing.T) {
	g := newSlotRig(t)
	for began := g.now; g.now < began+2*excuseFor; g.runFor(spareFor / 50) {
		g.do(g.owner(), Write, g.largeWrite())
		for i := range g.nodes {
			if m := g.member(i); !m.CaughtUp && !m.Spared {
				t.Fatalf("after %v of rewrites, node %d is reported as behind", g.now-began, i)
			}
		}
	}
	g.until("the slot is whole", g.whole)
	g.do(g.owner(), Write, g.largeWrite())
	left := slices.IndexFunc([]int{0, 1, 2}, func(i int) bool { return g.member(i).Spared })
	g.stuck[left] = true
	g.runFor(excuseFor)
	if m := g.member(left); m.CaughtUp || m.Spared {
		t.Errorf("a member that never caught up is reported as %+v", m)
	}
}

func TestAnUrgentCatchUpDoesNotWaitForRoomInTheWindow(t *testing.T) {
	g := newSlotRig(t)
	g.do(g.owner(), Write, g.largeWrite())
	g.until("the slot is whole", g.whole)
	g.nodes[g.owner()].cfg.Limits.CatchUpBytes = 0
	g.stuck[g.owner()] = true // so that the write needs the member that is spared
	if status, took := g.do(g.owner(), Write, g.largeWrite()); status != OK || took < recallSparedAfter || took > spareFor/4 {
		t.Errorf("the write ended with status %d after %v", status, took)
	}
}

func TestAnswersDoNotPileUpBehindAStalledDisk(t *testing.T) {
	piledUp := func(stall time.Duration) int {
		g := newSlotRig(t)
		owner, member := g.owner(), (g.owner()+1)%3
		g.stuck[member] = true
		for began := g.now; g.now < began+stall; {
			g.do(owner, Write, op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1})
		}
		g.stuck[member], g.delayed[member][owner] = false, true
		g.runFor(timing.BusyTick)
		return len(slices.Concat(g.queued[member][owner]...))
	}
	if short, long := piledUp(2*stalledAfter), piledUp(8*stalledAfter); long > 2*short {
		t.Errorf("%d bytes of answers waited for a short stall, and %d for a long one", short, long)
	}
}
