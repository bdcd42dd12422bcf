package engine

import (
	"testing"
	"time"
)

// crawl runs a steady load, in which each commit of one node takes the given time.
func (g *slotRig) crawl(node int, commit, total time.Duration) {
	for end := g.now + total; g.now < end; {
		g.stuck[node] = true
		g.fill("uk", 1)
		g.runFor(commit)
		g.stuck[node] = false
		g.step()
	}
}

func TestASlotGoesBackOnlyToADiskThatHasRecovered(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(2 * shortestTenure)
	home := g.owner()
	g.crawl(home, 2*stalledAfter, stalledAfter)
	g.crawl(home, 4*slowCommit, 5*time.Second)
	if g.owner() == home || !g.member(home).Slow || g.member(home).Ready {
		t.Fatalf("node %d owns the slot, and the slow one is reported as %+v", g.owner(), g.member(home))
	}
	g.until("the slot is back", func() bool { return g.owner() == home })
}

func TestTheSecondInThePlacementInherits(t *testing.T) {
	for _, order := range [][]NodeID{{1, 2, 3}, {1, 3, 2}} {
		g := newSlotRig(t)
		for _, n := range g.nodes {
			n.SetPlacement(func(uint16) []NodeID { return order })
		}
		g.nodes.kill(0)
		g.until("the slot has an owner", func() bool { return g.owner() >= 0 })
		if heir := NodeID(g.owner() + 1); heir != order[1] {
			t.Errorf("with the placement %v, node %d took over", order, heir)
		}
	}
}
