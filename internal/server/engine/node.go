package engine

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/server/engine/dating"
	"github.com/regrid/regrid/internal/server/engine/elect"
	"github.com/regrid/regrid/internal/server/engine/execute"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/engine/persist"
	"github.com/regrid/regrid/internal/server/engine/rebalance"
	"github.com/regrid/regrid/internal/server/engine/repair"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/release"
)

// laneBits keeps the lanes that a node's engines lend apart.
const laneBits = 40

// Node is one engine of a node. It is not safe for concurrent use.
type Node struct {
	cfg       Config
	clock     timing.Clock
	peers     quorum.Directory
	placement quorum.Placement

	paxos     *paxos.Node
	links     *link.Set
	router    *forward.Router
	executor  *execute.Executor
	disk      *persist.Disk
	elections *elect.Elections
	repair    *repair.Scheduler
	balancer  *rebalance.Balancer
	dater     *dating.Dater

	// nodeLimits and memory bound all of the node's engines together, of which there are so many.
	nodeLimits Limits
	memory     Memory
	engines    int

	// retiring says that the node should own nothing, as far as its parts have been told.
	retiring bool
	noting   noting
	// membersChanged says that the neighbours must be worked out again, at neighboursAt.
	membersChanged bool
	neighboursAt   time.Duration
	takeovers      map[elect.Cause]int

	inbox inbox
	ready Ready
}

// New returns a node with no slots. Load its disk into it, then call Start.
func New(cfg Config) *Node {
	if cfg.Limits == (Limits{}) {
		cfg.Limits = DefaultLimits()
	}
	cfg.Boot, cfg.Version = cmp.Or(cfg.Boot, cfg.Run), cmp.Or(cfg.Version, release.Current)
	if cfg.File == nil {
		cfg.File = NewFile(cfg.Limits)
	}
	if cfg.Has == nil {
		cfg.Has = func(uint16) bool { return true }
	}
	n := &Node{cfg: cfg, nodeLimits: cfg.Limits, engines: 1, placement: func(uint16) []NodeID { return nil }, inbox: inbox{decoder: msg.NewDecoder()}}
	clock, limits := &n.clock, &n.cfg.Limits
	random := rand.New(rand.NewPCG(cfg.Run, uint64(cfg.ID)+uint64(cfg.Shard)))
	placement := func(slot uint16) []NodeID { return n.placement(slot) }
	self := n.peers.Peer(cfg.ID)
	self.Incarnation = cfg.Incarnation

	page := delta.Limits{Records: limits.PageRecords, Bytes: limits.PageBytes, Parts: limits.PageParts}
	n.paxos = paxos.NewNode(self, &n.peers, paxos.Limits{Page: page, FetchPages: limits.FetchPages}, random)
	n.paxos.Table.BucketRecords = limits.BucketRecords
	n.paxos.Home, n.paxos.HasValue, n.paxos.Elapsed, n.paxos.Origin = cfg.Home, register.HasValue, register.Elapsed, register.Origin
	n.paxos.Moments, n.paxos.Boot = register.Moments, uint32(cfg.Boot)|1
	n.links = link.New(self, cfg.Run, &n.peers, clock, limits, random)
	n.disk = persist.New(cfg.File, n.paxos, n.links.Outbox, clock, limits)
	n.dater = dating.New(n.paxos, n.links.Outbox, n.links.Jams, n.disk, clock, limits)
	n.elections = elect.New(n.links, clock, limits, random, placement)
	n.repair = repair.New(n.links, clock, limits)
	n.repair.Wanted = n.elections.Wanted
	n.balancer = rebalance.New(rebalance.Parts{
		Node: n.paxos, Links: n.links, Elections: n.elections, Repair: n.repair, Clock: clock, Limits: limits, Placement: placement,
	})
	n.router = forward.New(forward.Parts{
		Node: n.paxos, Links: n.links, Elections: n.elections, Clock: clock, Limits: limits, Random: random, Placement: placement,
		FirstLane: cfg.Run + uint64(cfg.Shard)<<laneBits,
	})
	n.executor = execute.New(execute.Parts{
		Node: n.paxos, Outbox: n.links.Outbox, Health: n.links.Health, Jams: n.links.Jams,
		Router: n.router, Repair: n.repair, Disk: n.disk, Dater: n.dater,
		Clock: clock, Limits: limits, Random: random,
	})
	n.executor.RetryWindow = cfg.RetryWindow
	n.SetMemory(Memory{})
	n.SetVersion(cfg.Version)
	return n
}

// Advance begins a batch. It learns which commits are durable, and sets the clocks. Read them after taking the inputs that follow from
// their queues: a lease must not start before its request arrived.
func (n *Node) Advance(mono time.Duration, wall time.Time) {
	n.executor.BeginBatch()
	n.dispatch()
	n.clock.Advance(mono, wall)
	n.links.AgreeOnTime()
	n.paxos.Date.Stored, n.paxos.AwakeMillis = n.disk.Advance(n.cfg.Boot), n.clock.Awake.Milliseconds()
	if n.links.Health.Own.Stalled && !n.disk.Stalled() {
		n.tickDisk()
	}
}

// TickDue reports whether the batch's Flush will look at the timers.
func (n *Node) TickDue() bool { return n.clock.Awake >= n.clock.NextTick }

// TickNow makes it do so, which does no harm if none is due.
func (n *Node) TickNow() { n.clock.TickBy(n.clock.Awake) }

// Flush ends a batch of inputs, and returns the I/O that they call for.
func (n *Node) Flush() *Ready {
	if n.TickDue() {
		n.tick()
	}
	n.answerPreVotes()
	unfinished := n.executor.RunDeferred()
	for more := true; more; more = n.receiveOwn() || n.router.Stirred() || n.executor.Unfinished() {
		n.router.Pump()
		n.router.RunLocal(n.executor)
		n.executor.EndBatch()
		n.repair.Pump()
		n.dispatch()
		n.paxos.EndBatch()
		n.dispatch()
	}
	n.router.LetGo()
	n.inbox.letGo()
	ready := &n.ready
	unfinished = n.disk.Flush() || unfinished
	ready.Storing, ready.Distance = n.disk.Waiting(), n.links.Pacer.Distance()
	n.noteHealth()
	mailDue := n.links.Flush()
	if n.router.Pending() > 0 || n.executor.Busy() || n.dater.Busy() {
		n.clock.TickBy(n.clock.Awake + timing.BusyTick)
	}
	ready.Wake = min(max(n.clock.NextTick-n.clock.Awake, 0), mailDue)
	if unfinished {
		ready.Wake = 0
	}
	handOut(&ready.Done, &n.router.Done)
	handOut(&ready.Frames, &n.links.Frames)
	handOut(&ready.Dial, &n.links.Paths.Dial)
	handOut(&ready.HangUp, &n.links.Paths.HangUp)
	return ready
}

// handOut puts what has gathered in a Ready's list, and takes that list's memory for what gathers next.
func handOut[T any](ready, gathered *[]T) {
	clear(*ready)
	*ready, *gathered = *gathered, (*ready)[:0]
}

// tick lets each part look at its timers, and act on what the parts before it have done.
func (n *Node) tick() {
	n.clock.PlanIdleTick()
	n.tickDisk()
	n.tickNotes()
	n.tickNeighbours()
	n.tickLinks()
	if n.links.Health.NoteLagging(n.links.Liveness.Neighbours()) {
		n.paxos.LaggingChanged()
	}
	n.dispatch()
	n.elections.Tick()
	n.dispatch()
	n.tickPosition()
	n.repair.Tick()
	n.dispatch()
	n.balancer.Tick(n.executor.Stats.Operations)
	n.dispatch()
	n.executor.Tick()
	n.dispatch()
	n.router.Tick()
	n.dater.Tick()
	if n.paxos.Tables.Compact() { // No register is open after the executor's tick, so bytes may move.
		n.clock.TickBy(n.clock.Awake + timing.BusyTick)
	}
}

// tickLinks has a node give up its slots when its links clog. It could not hand them over, since answers take too long.
func (n *Node) tickLinks() {
	own := &n.links.Health.Own
	wasClogged := own.Clogged
	n.links.Tick()
	if wasClogged || !own.Clogged {
		return
	}
	for _, s := range n.paxos.Known() {
		if l := s.Leader(); l != nil {
			l.StepDown()
		}
	}
}

func (n *Node) tickDisk() {
	n.disk.Tick()
	own := &n.links.Health.Own
	own.Stalled, own.Late, own.Slow = n.disk.Stalled(), n.disk.Late(), n.disk.Slow()
	n.noteRetiring()
}

// noteHealth precedes every frame, so that owners stop growth before it goes far.
func (n *Node) noteHealth() {
	n.links.Liveness.Owner = n.paxos.Stats.OwnedSlots > 0
	own := &n.links.Health.Own
	own.Disk, own.Memory, own.Tight = n.executor.DiskLevel(), n.executor.MemoryLevel(), n.executor.Tight()
	own.Room = n.disk.ToBrim() / n.engines
	own.AtBrim = n.paxos.Tables.Usage().Used >= n.paxos.MemoryLimit
	n.noteRetiring()
}

// noteRetiring follows each change of the node's own health.
func (n *Node) noteRetiring() {
	if n.links.Health.Retiring() != n.retiring {
		n.retiring = !n.retiring
		n.balancer.LookSoon()
		n.elections.RetryAll()
	}
}

// tickNeighbours forgets the peers with which no slot is shared any more.
func (n *Node) tickNeighbours() {
	if !n.membersChanged || n.clock.Awake < n.neighboursAt {
		return
	}
	n.membersChanged, n.neighboursAt = false, n.clock.Awake+link.InterestLasts
	n.links.Liveness.KeepNeighbours(func(yield func(*quorum.Header) bool) {
		for _, s := range n.paxos.Known() {
			if !yield(s.Header()) {
				return
			}
		}
	})
}

// File returns the one that takes the engine's records. Ask it for a commit after each Flush.
func (n *Node) File() *File { return n.cfg.File }

// Durable reports whether all that the node holds is on disk.
func (n *Node) Durable() bool { return n.disk.Durable() }

// PeerUp reports a new link to one run of a peer.
func (n *Node) PeerUp(id NodeID, incarnation, run uint64) {
	n.links.Up(id, incarnation, run)
	n.dispatch()
}

// PeerDown reports that a peer's link has ended, and that frames may be lost.
func (n *Node) PeerDown(id NodeID) {
	n.links.Down(id)
	n.dispatch()
}

// Arriving reports that bytes have come from a peer since the last frame that Receive was given. Call it at
// least in each batch for which TickDue holds. Ahead is how many are known to lie between that frame and the end of the next.
func (n *Node) Arriving(id NodeID, ahead int) { n.links.Arriving(id, ahead) }

// SetJams names the peers whose links cannot take what they have been sent, until it is
// called again. Large operations wait for them, so that the rest is not stuck behind.
func (n *Node) SetJams(ids []NodeID) {
	if n.links.Jams.Any() {
		n.router.StirAll()
	}
	n.links.Jams.Set(ids)
}
