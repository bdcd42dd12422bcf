package paxos

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/table"
)

// copyRig is three nodes of one slot with small pages. It keeps each node's commits
// as a disk does, and the size of the largest frame and commit.
type copyRig struct {
	*testing.T
	limits Limits
	random *rand.Rand
	nodes  mesh
	disks  [3]window
	now    time.Duration
	runs   uint64
	// sent counts the bytes of all frames.
	sent, largest int
}

// window is the commits that a disk keeps, of which the last has number last.
type window struct {
	commits [][]byte
	last    uint64
}

const testPage = 4 << 10

var testEpoch = time.Unix(1<<30, 0)

func newCopyRig(t *testing.T) *copyRig {
	g := &copyRig{nodes: make(mesh, 3), T: t, limits: DefaultLimits(), random: rand.New(rand.NewPCG(1, 0))}
	g.limits.PageBytes, g.limits.PageParts, g.limits.KeptBytes, g.limits.BlockBytes = testPage, 16, 0, 512
	for i := range g.nodes {
		g.start(i)
		g.nodes[i].found(0, 1)
	}
	g.until("the slot is whole", g.whole)
	return g
}

func (g *copyRig) load(i int) *Node {
	g.runs++
	n := New(Config{ID: NodeID(i + 1), Incarnation: uint64(i + 1), Run: g.runs, RetryWindow: time.Hour, Limits: g.limits})
	n.SetPlacement(func(uint16) []NodeID { return trioIDs })
	disk := &g.disks[i]
	for _, payload := range disk.commits {
		if err := n.Load(payload); err != nil {
			g.Fatalf("node %d cannot load commit %d: %v", i, disk.last, err)
		}
	}
	if err := n.Start(disk.last, disk.last+1-uint64(len(disk.commits))); err != nil {
		g.Fatalf("node %d cannot start from commit %d: %v", i, disk.last, err)
	}
	return n
}

func (g *copyRig) start(i int) {
	g.nodes.add(i, g.load(i))
}

func (g *copyRig) step() {
	g.now += time.Millisecond
	for i, n := range g.nodes {
		if n == nil {
			continue
		}
		ready := n.Flush()
		for _, frame := range ready.Frames {
			g.sent, g.largest = g.sent+len(frame.Data), max(g.largest, len(frame.Data))
			if err := g.nodes[frame.To-1].Receive(n.cfg.ID, frame.Data); err != nil {
				g.Fatal(err)
			}
		}
		g.store(i, ready.Commit)
		n.Advance(g.now, testEpoch.Add(g.now))
	}
}

func (g *copyRig) store(i int, c *Commit) {
	if disk := &g.disks[i]; c != nil {
		disk.commits, disk.last = append(disk.commits, bytes.Clone(c.Payload)), c.Number
		disk.commits = disk.commits[len(disk.commits)-int(c.Number+1-c.KeepFrom):]
		g.largest = max(g.largest, len(c.Payload))
		g.nodes[i].Stored()
	}
}

func (g *copyRig) until(what string, done func() bool) {
	for deadline := g.now + 10*time.Second; !done(); g.step() {
		if g.now > deadline {
			g.Fatalf("it never happens that %s", what)
		}
	}
}

func (g *copyRig) owner() int {
	return slices.IndexFunc(g.nodes[:], func(n *Node) bool { return n != nil && n.slot(0).lead.admits() })
}

// whole reports whether every running node is caught up.
func (g *copyRig) whole() bool {
	return g.owner() >= 0 && !slices.ContainsFunc(g.nodes[g.owner()].slots[0].lead.followers, func(f follower) bool {
		return f.peer.alive && (f.state != current || !f.trusted)
	})
}

// add sends eight writes, each of which leaves a receipt.
func (g *copyRig) add(via int, key string) {
	for i := range int64(8) {
		id := op.ID{Lane: g.random.Uint64(), Time: testEpoch.Add(g.now).UnixMicro() + i}
		add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1, ID: id}
		g.nodes[via].Submit(&Request{Kind: WriteOnce, Key: []byte(key), Op: add.Append(nil)})
	}
}

// fill adds about one pack of receipts in each step.
func (g *copyRig) fill(key string, steps int) {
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

func (g *copyRig) expectAlike(a, b *Node) {
	if !slices.EqualFunc(contents(a), contents(b), func(x, y table.Change) bool { return bytes.Equal(x.Append(nil), y.Append(nil)) }) {
		g.Fatalf("node %d holds %v\nnode %d holds %v", a.cfg.ID, contents(a), b.cfg.ID, contents(b))
	}
}

func (g *copyRig) expectOnlyPages() {
	if g.largest > 4*testPage {
		g.Errorf("a frame or commit had %d bytes, with pages of %d", g.largest, testPage)
	}
}

func TestALargeRegisterIsCaughtUpInPagesWhileItIsWritten(t *testing.T) {
	g := newCopyRig(t)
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
func lagging(t *testing.T, steps int) (g *copyRig, holder, laggard int) {
	g = newCopyRig(t)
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

func (g *copyRig) campaign(i int) {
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
	g := &copyRig{nodes: make(mesh, 3), T: t, limits: DefaultLimits(), random: rand.New(rand.NewPCG(1, 0))}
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
