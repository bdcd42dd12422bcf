package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
)

// These tests are about how an owner shares its time, its memory and its members among operations.

// submitLarge has the owner rewrite so many large registers.
func (g *slotRig) submitLarge(count int) (requests []*Request) {
	for i := range count {
		set := g.largeWrite()
		requests = append(requests, &Request{Kind: Write, Key: fmt.Append(nil, "ularge", i), Op: set.Append(nil)})
	}
	g.nodes[g.owner()].SubmitAll(requests)
	return requests
}

func (g *slotRig) awaitAll(requests []*Request) {
	g.until("all have ended", func() bool {
		return !slices.ContainsFunc(requests, func(r *Request) bool { return !g.ended(r) })
	})
}

var addOne = op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1}

func TestACheapOperationDoesNotQueueBehindCostlyOnes(t *testing.T) {
	g := newSlotRig(t)
	g.nodes[g.owner()].cfg.Limits.StepWork = 1
	g.submitLarge(100)
	if status, took := g.do(g.owner(), Write, addOne); status != OK || took > 10*time.Millisecond {
		t.Errorf("it ended with status %d after %v", status, took)
	}
}

// Every other write would wait behind them, in the links and in the commits.
func TestLargeWritesDoNotPileUpBeforeTheDisks(t *testing.T) {
	g := newSlotRig(t)
	limits := &g.nodes[g.owner()].cfg.Limits
	limits.CostlyWindow, limits.StepWork = 100<<10, time.Second
	requests := g.submitLarge(100)
	g.awaitAll(requests)
	if requests[99].Status != OK || g.largest > 4*limits.CostlyWindow {
		t.Errorf("the last has status %d, and a frame or commit took %d bytes", requests[99].Status, g.largest)
	}
}

func TestLargeWritesLeaveRoomForSmallOnes(t *testing.T) {
	g := newSlotRig(t)
	g.nodes[g.owner()].cfg.Limits.WaitingBytes = 256 << 10
	large := g.submitLarge(20)
	if status, _ := g.do(g.owner(), Write, addOne); status != OK || large[19].Status != Overloaded {
		t.Errorf("the small write has status %d, and the last large one %d", status, large[19].Status)
	}
}

// The forwarder would otherwise give up first, and could only say that the outcome is unknown.
func TestWhatCannotRunInTimeIsRefusedBeforeItsTurn(t *testing.T) {
	g := newSlotRig(t)
	owner := g.nodes[g.owner()]
	owner.cfg.Limits.StepWork = 1
	addToEach := func() (requests []*Request) {
		for i := range 2000 {
			requests = append(requests, &Request{Kind: Write, Key: fmt.Append(nil, "u", i), Op: addOne.Append(nil)})
		}
		owner.SubmitAll(requests)
		return requests
	}
	began, requests := g.now, addToEach()
	g.runFor(forward.LeastTimeLeft * 3 / 4)
	addToEach() // So each queue's turn takes a step, also once its first operation is overdue.
	g.awaitAll(requests)
	if took := g.now - began; took > forward.LeastTimeLeft+2*timing.IdleTick || requests[1999].Status != Overloaded {
		t.Errorf("the last ended with status %d after %v", requests[1999].Status, took)
	}
}

// spared counts the members that are being sent no accepts.
func (g *slotRig) spared() (count int) {
	owner := g.nodes[g.owner()]
	for _, id := range trioIDs {
		if owner.leader().Follower(owner.links.Peer(id)).State != paxos.Current {
			count++
		}
	}
	return count
}

func TestALargeRewriteGoesToABareMajorityButGrowthToAll(t *testing.T) {
	g := newSlotRig(t)
	g.do(g.owner(), Write, g.largeWrite())
	afterGrowth := g.spared()
	g.do(g.owner(), Write, g.largeWrite())
	if afterGrowth != 0 || g.spared() != 1 {
		t.Errorf("%d members are spared a new value, and %d its rewrite", afterGrowth, g.spared())
	}
}

// Each lane's next id acknowledges its last, so the changes are large, and the register does not grow.
func TestABusyRegistersReceiptsGoToAllMembers(t *testing.T) {
	g := newSlotRig(t)
	for range 100 {
		var requests []*Request
		for lane := range uint64(1000) {
			id := op.ID{Lane: lane + 1, Time: testEpoch.Add(g.now).UnixMicro(), Form: op.Acking}
			requests = append(requests, &Request{Kind: WriteOnce, Key: []byte("uk"), Op: op.AppendWithID(nil, id, addOne.Append(nil))})
		}
		g.nodes[g.owner()].SubmitAll(requests)
		g.runFor(10 * time.Millisecond)
		if g.spared() > 0 {
			t.Fatalf("a member is spared after %v", g.now)
		}
	}
}

// Its requests then go back to their forwarders, and what they hold is freed.
func TestAnOwnerWhoseMajorityStoresNothingStepsDown(t *testing.T) {
	g := newSlotRig(t)
	owner := g.owner()
	leader := g.nodes[owner].leader()
	g.stuck[(owner+1)%3], g.stuck[(owner+2)%3] = true, true
	g.do(owner, Write, addOne)
	if g.runFor(timing.GiveUpAfter); !leader.Ended() {
		t.Error("it still serves")
	}
}
