package engine

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
)

// After recover has founded a slot anew, a node may remember another owner of the same epoch, or of a later one.
func TestAnOwnerBelievesItselfOverWhatItRemembers(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(time.Second)
	g.nodes.kill(g.owner())
	const later = 1 << 30
	for i, n := range g.nodes {
		for j, other := range g.nodes {
			if n != nil && other != nil && i != j {
				p := n.links.Peer(other.cfg.ID)
				n.router.LearnOwner(0, p, later, p)
			}
		}
	}
	g.until("the slot is whole", g.whole)
	if n := g.nodes[g.owner()]; n.router.Owner(0) != n.links.Self() {
		t.Fatal("the owner names another node")
	}
	g.expectRead(g.owner(), OK, askEvery)
}

func TestARequestIsNotBlamedForAnEarlierPause(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(time.Second)
	owner, via := g.owner(), (g.owner()+1)%3
	g.delayed[owner][via] = true
	g.until("a frame is on its way", func() bool { return len(g.queued[owner][via]) > 0 })
	g.now += time.Second // All nodes pause.
	for _, n := range g.nodes {
		n.Advance(g.now, testEpoch.Add(g.now))
	}
	g.delayed[owner][via] = false
	g.deliver(owner)
	g.delayed[owner][via] = true // The request must echo that frame, and no fresher one.
	r := &Request{Kind: Read, Key: []byte("uk"), Op: (&op.Op{Code: op.Get}).Append(nil)}
	g.nodes[via].Submit(r)
	g.step()
	g.delayed[owner][via] = false
	g.until("the read ends", func() bool { return g.ended(r) })
	if r.Status != OK {
		t.Errorf("the status is %d", r.Status)
	}
}

func TestANodeAdriftTriesTheMembersOfANewPlacement(t *testing.T) {
	n := newHost(Config{ID: 1, Incarnation: 1, Run: 1})
	if err := n.Start(0, 1); err != nil {
		t.Fatal(err)
	}
	refusedAtOnce := func() bool {
		n.Flush()
		n.Submit(&Request{Kind: Read, Key: []byte("uk")})
		return len(n.router.Done) > 0
	}
	n.SetPlacement(func(uint16) []NodeID { return []NodeID{2} })
	for now := time.Duration(0); now < 2*timing.CutOffAfter; now += timing.BusyTick {
		n.Advance(now, testEpoch.Add(now))
		refusedAtOnce()
	}
	if !refusedAtOnce() {
		t.Fatal("a request waits for a member that has long been sought in vain")
	}
	n.SetPlacement(func(uint16) []NodeID { return []NodeID{3} })
	if refusedAtOnce() {
		t.Error("a request is refused before the new member has been tried")
	}
}

// The former member is still needed for a second, in which no owner is heard.
func TestANodeThatHasNotLookedForAnOwnerDoesNotRefuseAtOnce(t *testing.T) {
	n := newHost(Config{ID: 1, Incarnation: 1, Run: 1})
	if err := n.Start(0, 1); err != nil {
		t.Fatal(err)
	}
	n.SetPlacement(func(uint16) []NodeID { return []NodeID{3} })
	n.links.Need(n.links.Peer(2))
	for now := time.Duration(0); !n.links.Adrift(n.links.Self()); now += timing.BusyTick {
		n.Advance(now, testEpoch.Add(now))
		n.Flush()
	}
	n.Submit(&Request{Kind: Read, Key: []byte("uk")})
	if len(n.router.Done) > 0 {
		t.Error("a request is refused before its slot's member has been tried")
	}
}

func TestACatchUpWaitsForADiskThatTakesLessThanAPage(t *testing.T) {
	g := newSlotRig(t)
	owner, away := g.owner(), (g.owner()+1)%3
	g.nodes.kill(away)
	g.fill("uhot", 200)
	g.limits.PageBytes, g.limits.UnstoredBytes = 1<<20, testPage/2
	g.start(away)
	g.stuck[away] = true
	g.runFor(timing.IdleTick)
	before := g.sent
	g.runFor(timing.IdleTick)
	if sent := g.sent - before; sent > testPage {
		t.Errorf("%d bytes were sent while the member could accept nothing", sent)
	}
	g.stuck[away] = false
	g.until("the member is caught up", g.whole)
	g.expectAlike(g.nodes[owner], g.nodes[away])
}

// Another node may go on remembering that owner, and name it to the real one.
func TestAnOwnerTakesNoHearsayOfALostHistory(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(time.Second)
	owner := g.nodes[g.owner()]
	teller, named := g.nodes[(g.owner()+1)%3], g.nodes[(g.owner()+2)%3]
	const later = 1 << 30
	teller.links.Send(teller.links.Peer(owner.cfg.ID), 0, later, &msg.Owns{Owner: named.cfg.ID})
	g.runFor(100 * time.Millisecond)
	for via := range g.nodes {
		g.expectRead(via, OK, askEvery)
	}
}
