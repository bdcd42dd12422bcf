package engine

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/timing"
)

func (g *slotRig) expectRead(via int, want Status, within time.Duration) {
	g.Helper()
	if status, took := g.do(via, Read, op.Op{Code: op.Get}); status != want || took > within {
		g.Errorf("a read through node %d ended with status %d after %v, not %d within %v", via, status, took, want, within)
	}
}

func TestANodeThatCannotSendRefusesAtOnce(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(time.Second)
	g.cut[1] = [3]bool{true, true, true}
	g.runFor(timing.CutOffAfter + 2*timing.IdleTick)
	g.expectRead(1, Unavailable, 0)
	g.cut[1] = [3]bool{}
	g.runFor(2 * timing.IdleTick)
	g.expectRead(1, OK, askEvery)
}

func TestALinkThatWorksOneWayIsReplacedByATunnel(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(time.Second)
	owner := g.owner()
	other := (owner + 1) % 3
	g.cut[other][owner] = true
	g.runFor(time.Second)
	g.expectRead(other, OK, askEvery)
	if g.owner() != owner {
		t.Error("the owner has changed")
	}
}

func TestAPauseCountsAsTimeWithoutAMajority(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(time.Second)
	g.cut = [3][3]bool{{1: true}, {0: true, 2: true}, {1: true}}
	g.now += time.Second
	g.expectRead(1, Unavailable, suspectAfter)
}

func TestAMajorityOnlyInNameRefusesAtOnce(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		g := newSlotRig(t)
		g.nodes.kill(0)
		g.nodes.kill(1)
		g.runFor(time.Second)
		g.reboots[1]++
		if emptied {
			g.disks[1] = window{}
		}
		g.start(1)
		g.expectRead(2, Unavailable, 0)
		g.runFor(timing.CutOffAfter + timing.IdleTick)
		for range timing.CutOffAfter / timing.IdleTick {
			g.expectRead(1, Unavailable, 2*askEvery)
			g.runFor(timing.IdleTick)
		}
		for range 5 { // By now it knows whom not to ask, and takes one round trip.
			g.expectRead(1, Unavailable, 3*time.Millisecond)
			g.runFor(timing.IdleTick)
		}
		g.start(0)
		g.until("the slot is whole", g.whole)
		g.expectRead(1, OK, askEvery)
	}
}
