package engine

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/store"
)

// slotRig is three nodes of one slot with small pages. It keeps each node's commits
// as a disk does, and the size of the largest frame and commit.
type slotRig struct {
	*testing.T
	limits Limits
	random *rand.Rand
	nodes  mesh
	disks  [3]window
	now    time.Duration
	runs   uint64
	// sent counts the bytes of all frames.
	sent, largest int
	// cut[from][to] loses frames, and delayed keeps them in queued.
	cut, delayed [3][3]bool
	queued       [3][3][][]byte
	// A disk that is stuck keeps its commit in held.
	stuck [3]bool
	held  [3]*Commit
	// A disk that has a store keeps a commit in held until that takes it.
	stores [3]*store.Store
	// reboots gives a node a new incarnation.
	reboots [3]uint64
	done    map[*Request]bool
}

// window is the commits that a disk keeps, of which the last has number last.
type window struct {
	commits [][]byte
	last    uint64
}

const testPage = 4 << 10

// These are the timers of the engine's parts.
const (
	askEvery, suspectAfter      = 15 * time.Millisecond, 200 * time.Millisecond
	recallSparedAfter, spareFor = 20 * time.Millisecond, 500 * time.Millisecond
	excuseFor, shortestTenure   = 5 * time.Second, time.Second
	slowCommit, stalledAfter    = 40 * time.Millisecond, time.Second
	spreadOver, longestGap      = 20 * time.Second, 25 * time.Millisecond
	longestProbation            = 16 * time.Second
)

func (n *host) found() {
	n.paxos.Found(0, trioIDs)
	n.dispatch()
}

func (n *host) leader() *paxos.Leader { return n.paxos.Slot(0).Leader() }

func (g *slotRig) ended(r *Request) bool {
	return g.done[r] || slices.ContainsFunc(g.nodes, func(n *host) bool { return n != nil && slices.Contains(n.router.Done, r) })
}

// recall has a node send again what it has in flight, as after a broken link.
func (g *slotRig) recall(via int) {
	g.nodes[via].router.LinkBroken(g.nodes[via].links.Peer(NodeID(g.owner() + 1)))
}

var testEpoch = time.Unix(1<<30, 0)

func newSlotRig(t *testing.T) *slotRig { return newSlotRigOn(t, 512) }

func newSlotRigOn(t *testing.T, blockBytes int) *slotRig {
	g := &slotRig{nodes: make(mesh, 3), T: t, done: map[*Request]bool{}, limits: DefaultLimits(), random: rand.New(rand.NewPCG(1, 0))}
	g.limits.PageBytes, g.limits.PageParts, g.limits.KeptBytes, g.limits.BlockBytes = testPage, 16, 0, blockBytes
	for i := range g.nodes {
		g.start(i)
		g.nodes[i].found()
	}
	g.until("the slot is whole", g.whole)
	return g
}

func (g *slotRig) load(i int) *host {
	g.runs++
	n := newHost(Config{ID: NodeID(i + 1), Incarnation: uint64(i+1) + 3*g.reboots[i], Run: g.runs, RetryWindow: time.Hour, Limits: g.limits})
	n.SetPlacement(func(uint16) []NodeID { return trioIDs })
	disk := &g.disks[i]
	for _, payload := range disk.commits {
		if err := n.loadCommit(payload); err != nil {
			g.Fatalf("node %d cannot load commit %d: %v", i, disk.last, err)
		}
	}
	if err := n.Start(disk.last, disk.last+1-uint64(len(disk.commits))); err != nil {
		g.Fatalf("node %d cannot start from commit %d: %v", i, disk.last, err)
	}
	return n
}

func (g *slotRig) start(i int) {
	g.nodes.add(i, g.load(i))
}

func (g *slotRig) step() {
	g.now += time.Millisecond
	for i, n := range g.nodes {
		if n == nil {
			continue
		}
		ready := n.Flush()
		for _, frame := range ready.Frames {
			g.sent, g.largest = g.sent+len(frame.Data), max(g.largest, len(frame.Data))
			if to := frame.To - 1; !g.cut[i][to] {
				g.queued[i][to] = append(g.queued[i][to], bytes.Clone(frame.Data))
			}
		}
		for _, r := range ready.Done {
			g.done[r] = true
		}
		g.deliver(i)
		g.held[i] = cmp.Or(g.held[i], n.nextCommit())
		if !g.stuck[i] && g.fits(i, g.held[i]) {
			g.store(i, g.held[i])
			g.held[i] = nil
		}
		n.Advance(g.now, testEpoch.Add(g.now))
	}
}

func (g *slotRig) deliver(from int) {
	for to, frames := range g.queued[from] {
		if g.delayed[from][to] {
			continue
		}
		for _, frame := range frames {
			if err := g.nodes[to].Receive(NodeID(from+1), frame); err != nil {
				g.Fatal(err)
			}
		}
		g.queued[from][to] = nil
	}
}

func (g *slotRig) store(i int, c *Commit) {
	if disk := &g.disks[i]; c != nil {
		disk.commits, disk.last = append(disk.commits, bytes.Clone(c.Payload)), c.Number
		disk.commits = disk.commits[len(disk.commits)-int(c.Number+1-c.KeepFrom):]
		g.largest = max(g.largest, len(c.Payload))
		g.nodes[i].File.Stored()
	}
}

func (g *slotRig) until(what string, done func() bool) {
	for deadline := g.now + 10*time.Second; !done(); g.step() {
		if g.now > deadline {
			g.Fatalf("it never happens that %s", what)
		}
	}
}

func (g *slotRig) owner() int {
	return slices.IndexFunc(g.nodes[:], func(n *host) bool { return n != nil && n.leader().Serves() })
}

// whole reports whether every running node is caught up.
func (g *slotRig) whole() bool {
	for i := range g.nodes {
		if g.owner() < 0 {
			return false
		}
		if m := g.member(i); m.Reachable && (!m.CaughtUp || !m.Trusted) {
			return false
		}
	}
	return true
}

func (g *slotRig) runFor(d time.Duration) {
	for end := g.now + d; g.now < end; {
		g.step()
	}
}

// do runs an operation through a node, and returns how it ended and how long it took.
func (g *slotRig) do(via int, kind Kind, o op.Op) (Status, time.Duration) {
	r, began := &Request{Kind: kind, Key: []byte("uk"), Op: o.Append(nil)}, g.now
	g.nodes[via].Submit(r)
	g.until("the request ends", func() bool { return g.ended(r) })
	return r.Status, g.now - began
}
