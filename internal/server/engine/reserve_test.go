package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/timing"
)

const (
	grownKeys, grownValue = 100, 1000
	smallDisk             = 20 * grownValue
)

// each runs an operation on every grown key in turn.
func (g *slotRig) each(o op.Op) {
	g.Helper()
	for key := range grownKeys {
		r := &Request{Kind: Write, Key: fmt.Append(nil, "ugrown", key), Op: o.Append(nil)}
		g.nodes[g.owner()].Submit(r)
		g.until("the write ends", func() bool { return g.ended(r) })
		if r.Status != OK || lacksRoom(r.Reply) {
			g.Fatalf("key %d: status %d, reply %q", key, r.Status, r.Reply)
		}
	}
}

// outgrow stores five times what one member's disk has room for.
func outgrow(t *testing.T) (g *slotRig, full, other int) {
	g = newSlotRig(t)
	g.runFor(time.Second)
	full, other = (g.owner()+1)%3, (g.owner()+2)%3
	g.nodes[full].SetDiskLimit(smallDisk)
	g.each(op.Op{Code: op.Set, Value: make([]byte, grownValue)})
	g.runFor(time.Second)
	return g, full, other
}

func TestAFullDiskInAMinorityKeepsRoomForTheDeletes(t *testing.T) {
	g, full, _ := outgrow(t)
	sent := g.sent
	g.runFor(6 * time.Second)
	if held := g.nodes[full].executor.Use().LiveBytes; held > 2*smallDisk || g.sent-sent > 2*smallDisk {
		t.Errorf("it holds %d bytes, and %d have been sent at rest", held, g.sent-sent)
	}
	g.each(op.Op{Code: op.Delete})
	g.until("it has caught up", g.whole)
}

func TestAFullDiskTakesTheGrowthOnceItIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		lose   func(g *slotRig, other int)
		within time.Duration
	}{
		"a member dies":    {func(g *slotRig, other int) { g.nodes.kill(other) }, suspectAfter},
		"the owner dies":   {func(g *slotRig, _ int) { g.nodes.kill(g.owner()) }, suspectAfter},
		"a disk is stuck":  {func(g *slotRig, other int) { g.stuck[other] = true }, 2 * timing.GiveUpAfter},
		"a member reboots": {func(g *slotRig, other int) { g.nodes.kill(other); g.reboots[other]++; g.start(other) }, 2 * timing.GiveUpAfter},
	} {
		g, full, other := outgrow(t)
		c.lose(g, other)
		began, status := g.now, Unavailable
		for status != OK && g.now-began <= c.within {
			r := &Request{Kind: Write, Key: []byte("ugrown0"), Op: (&op.Op{Code: op.Delete}).Append(nil)}
			g.nodes[full].Submit(r)
			g.until("the delete ends", func() bool { return g.ended(r) })
			status = r.Status
		}
		if status != OK || g.now-began > c.within {
			t.Errorf("%s: a delete ended with status %d after %v", name, status, g.now-began)
		}
	}
}
