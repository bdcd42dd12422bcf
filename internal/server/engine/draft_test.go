package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table"
)

// add sends writes that leave about 300 bytes of receipts.
func (g *slotRig) add(via int, key string) {
	for i := range int64(11) {
		id := op.ID{Lane: g.random.Uint64(), Time: testEpoch.Add(g.now).UnixMicro() + i}
		add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1, ID: id}
		g.nodes[via].Submit(&Request{Kind: WriteOnce, Key: []byte(key), Op: add.Append(nil)})
	}
}

// fill adds about one pack of receipts in each step.
func (g *slotRig) fill(key string, steps int) {
	for range steps {
		g.add(g.owner(), key)
		g.step()
	}
}

// contents describes what counts of a node's slot.
func contents(n *Node) (records []table.Change) {
	s := n.slot(0)
	s.registers.Walk(0, table.End, func(r table.Record) bool {
		if r.Live() {
			records = append(records, table.Change{Key: r.Key(), Stamp: r.Stamp(), Head: r.Head(), Sum: s.registers.Parts(r).Sum()})
		}
		return true
	})
	return records
}

func (g *slotRig) expectAlike(a, b *Node) {
	if !slices.EqualFunc(contents(a), contents(b), func(x, y table.Change) bool { return bytes.Equal(x.Append(nil), y.Append(nil)) }) {
		g.Fatalf("node %d holds %v\nnode %d holds %v", a.cfg.ID, contents(a), b.cfg.ID, contents(b))
	}
}

func (g *slotRig) expectOnlyPages() {
	if g.largest > 4*testPage {
		g.Errorf("a frame or commit had %d bytes, with pages of %d", g.largest, testPage)
	}
}

func TestALargeRegisterIsCaughtUpInPagesWhileItIsWritten(t *testing.T) {
	g := newSlotRig(t)
	owner := g.owner()
	away := (owner + 1) % 3
	g.nodes.kill(away)
	g.fill("uhot", 2000)
	g.start(away)
	g.until("the member is caught up", func() bool {
		g.add(owner, "uhot")
		return g.whole()
	})
	g.until("all is chosen", func() bool { return g.nodes[owner].slots[0].lead.settled() })
	g.expectAlike(g.nodes[owner], g.load(away))
	g.expectOnlyPages()
}

// lagging returns a rig whose owner has died, and the two that are left: one has just
// come back, and lacks what so many steps have added to two registers.
func lagging(t *testing.T, steps int) (g *slotRig, holder, laggard int) {
	g = newSlotRig(t)
	owner := g.owner()
	holder, laggard = (owner+1)%3, (owner+2)%3
	g.fill("uhot", 2000)
	g.nodes.kill(laggard)
	g.fill("uhot", steps)
	g.fill("uwarm", steps)
	g.nodes.kill(owner)
	g.start(laggard)
	g.step()
	return g, holder, laggard
}

func (g *slotRig) campaign(i int) {
	for _, n := range g.nodes {
		if n != nil {
			n.abandon(n.slots[0])
			n.orphan(n.slots[0], time.Hour)
		}
	}
	g.nodes[i].probe(g.nodes[i].slots[0])
}

func TestATakeoverFetchesLargeRegistersInPages(t *testing.T) {
	g, holder, laggard := lagging(t, 1000)
	g.nodes[holder].Drain() // so that it cannot be left the slot
	g.until("the holder is known to be unfit", func() bool { return !g.nodes[laggard].fit(g.nodes[laggard].peers[NodeID(holder+1)]) })
	g.campaign(laggard)
	g.until("the laggard serves", func() bool { return g.owner() == laggard })
	g.expectAlike(g.nodes[holder], g.load(laggard))
	g.expectOnlyPages()
}

func TestACandidateThatLacksMuchLeavesTheSlotToTheHolder(t *testing.T) {
	g, holder, laggard := lagging(t, 1000)
	g.campaign(laggard)
	g.until("the slot is served", func() bool { return g.owner() >= 0 })
	if g.owner() != holder {
		t.Errorf("node %d serves, and node %d has the registers", g.owner(), holder)
	}
}

func TestATakeoverCostsWhatChanged(t *testing.T) {
	g, holder, laggard := lagging(t, 2)
	g.campaign(laggard)
	g.sent = 0
	g.until("the laggard serves", func() bool { return g.owner() == laggard })
	g.expectAlike(g.nodes[holder], g.nodes[laggard])
	if g.sent > testPage {
		t.Errorf("%d bytes were sent for 4 packs out of 2,000", g.sent)
	}
}

// churn adds and drops a few random parts of a register.
func churn(n *Node, key []byte, random *rand.Rand, next func() table.Ballot) *table.Change {
	registers, c := &n.slot(0).registers, &table.Change{Key: key}
	registers.Parts(registers.Get(key)).Ascend(table.Ballot{}, func(part table.Part) bool {
		if random.IntN(12) == 0 {
			c.Drop = append(c.Drop, part.ID)
		}
		return true
	})
	for range random.IntN(3) {
		c.Add = append(c.Add, table.Part{ID: next(), Data: make([]byte, 1+random.IntN(200))})
	}
	c.Stamp = next()
	registers.Propose(c, table.When{})
	return c
}

// A node may crash after any commit. Its disk must then give just the states that it
// held, wherever the window of commits and the carry stand in a draft's life.
func TestEveryCommitOfACopyLoadsAsWhatWasHeld(t *testing.T) {
	g := &slotRig{nodes: make(mesh, 3), T: t, limits: DefaultLimits(), random: rand.New(rand.NewPCG(1, 0))}
	g.limits.PageBytes, g.limits.PageParts, g.limits.KeptBytes, g.limits.BlockBytes = 150, 6, 0, 1
	source := g.load(1)
	g.nodes[0] = g.load(0)
	ballot, installs, key := table.Ballot{Epoch: 1}, 0, []byte("ua")
	next := func() table.Ballot { ballot.Seq++; return ballot }
	for range 20_000 {
		n, s := g.nodes[0], g.nodes[0].slot(0)
		switch draw := g.random.IntN(100); {
		case draw < 1:
			g.nodes[0] = g.load(0)
		case draw < 2: // The register has no record when its next draft begins.
			n.acceptAs(s, n.tombstone(key), next())
			n.acceptSweep(s, sweep{ballot: next(), digest: s.registers.Digest()})
		case draw < 5:
			key = []byte{UserSpace, byte('a' + g.random.IntN(3))}
		case draw < 15: // The accept is missed.
			churn(source, key, g.random, next)
		case draw < 30:
			n.acceptAs(s, churn(source, key, g.random, next), next())
		case draw < 65:
			c, left := source.supply(source.slot(0), n.wantFor(s, key, 1))
			n.notePage(s, c, left, 1)
			if drafted := s.registers.Draft().For(key); n.acceptAs(s, c, next()) && drafted {
				installs++
			}
		default:
			g.store(0, n.nextCommit())
			g.expectAlike(n, g.load(0))
		}
	}
	if installs < 100 {
		t.Errorf("only %d drafts were installed", installs)
	}
}
