package engine

import (
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/server/table"
)

// Node is one node's protocol state. It is not safe for concurrent use.
type Node struct {
	cfg    Config
	limits Limits
	random *rand.Rand

	now   time.Duration // the monotonic clock
	awake time.Duration // the same without long pauses; timers run on it
	wall  int64         // Unix microseconds
	// nextTick is when, on the awake clock, timers are next looked at.
	nextTick time.Duration
	started  bool

	table table.Table
	slots [Slots]*slot
	known []*slot // the slots that are not nil, oldest first

	placement  func(slot uint16) []NodeID
	draining   bool
	diskFull   bool
	autoResume bool
	memory     Memory

	peerSet
	disk      persister
	router    router
	proposer  proposer
	elections elections
	steering  steering
	strays    strays
	tidier    tidier
	watches   watchSet
	heat      heat
	warmer    warmer

	// unacked are the slots whose owners are owed word of this batch's accepts.
	unacked []*slot

	ready Ready
	// handedOut says that the caller has seen ready, which can be emptied.
	handedOut bool
	stats     Stats
	// These are scratch space. A change that has come in has its own, since taking
	// it may end a tenure, which seals open registers first.
	change, incoming table.Change
	// So has an encoded state, which must outlast any message that is sent meanwhile.
	message, encoded []byte
	group            [groupSize]message
}

// New returns a node with no slots. Load its disk into it, then call Start.
func New(cfg Config) *Node {
	n := &Node{cfg: cfg, limits: cfg.Limits, random: rand.New(rand.NewPCG(cfg.Run, uint64(cfg.ID)))}
	if n.limits == (Limits{}) {
		n.limits = DefaultLimits()
	}
	n.table.BucketRecords = n.limits.BucketRecords
	n.SetMemory(Memory{})
	n.placement = func(uint16) []NodeID { return nil }
	n.peers = map[NodeID]*peer{}
	n.self = n.peer(cfg.ID)
	n.self.incarnation, n.self.run, n.self.linked, n.self.alive = cfg.Incarnation, cfg.Run, true, true
	n.self.out = n.self.out[:0]
	return n
}

// Advance sets the clocks. Read them after taking the inputs that follow from
// their queues: a lease must not start before its request arrived.
func (n *Node) Advance(mono time.Duration, wall time.Time) {
	n.sealAll()
	n.proposer.worked, n.proposer.overdrawn = 0, 0
	if n.started {
		n.awake += min(max(mono-n.now, 0), longestStep)
	} else {
		n.started, n.disk.loadedAt = true, mono
	}
	n.now, n.wall = mono, wall.UnixMicro()
}

// uptime is the time since the first Advance, pauses included.
func (n *Node) uptime() time.Duration { return n.now - n.disk.loadedAt }

// Flush ends a batch of inputs, and returns the I/O that they call for.
func (n *Node) Flush() *Ready {
	n.reclaimReady()
	if n.awake >= n.nextTick {
		n.tick()
	}
	unfinished := n.runDeferred()
	for more := true; more; more = n.receiveOwn() {
		n.pumpRoutes()
		n.closeRounds()
		n.pumpCatchUps()
		n.sendAcks()
	}
	n.ready.Commit = n.nextCommit()
	mailDue := n.collectFrames()
	if n.busy() {
		n.nextTick = min(n.nextTick, n.awake+busyTick)
	}
	n.ready.Wake = min(max(n.nextTick-n.awake, 0), mailDue)
	if unfinished {
		n.ready.Wake = 0
	}
	n.handedOut = true
	return &n.ready
}

// reclaimReady empties the last Ready, before anything is added to the next.
func (n *Node) reclaimReady() {
	if n.handedOut {
		clear(n.ready.Done)
		clear(n.ready.Frames)
		n.ready = Ready{Frames: n.ready.Frames[:0], Done: n.ready.Done[:0], Dial: n.ready.Dial[:0]}
		n.handedOut = false
	}
}

func (n *Node) tick() {
	n.nextTick = n.awake + idleTick
	n.sealAll()
	if n.table.Compact() { // no register is open, so its bytes may move
		n.nextTick = n.awake + busyTick
	}
	n.tickPeers()
	n.tickOrphans()
	n.tickLeads()
	n.tickSteering()
	n.tickStrays()
	n.tickTidy()
	n.tickWatches()
	n.tickDeferred()
	n.tickRoutes()
	n.tickDisk()
	n.tickHeat()
}

// busy reports whether some timer needs the finer tick.
func (n *Node) busy() bool {
	return n.router.pending > 0 || len(n.proposer.active) > 0 || n.tidier.passing || n.watches.count > 0 || n.proposer.turns.Len() > 0 ||

		len(n.elections.orphans) > 0 && n.elections.next < n.awake+idleTick || n.steering.next < n.awake+idleTick
}

// SetRetryWindow sets the served time for which receipts are kept.
func (n *Node) SetRetryWindow(window time.Duration) { n.cfg.RetryWindow = window }

// SetDiskFull tells the node that its disk is down to its reserve. It then gives
// its slots to members with room, and refuses growth where no majority has room.
func (n *Node) SetDiskFull(full bool) {
	n.diskFull = full
	n.steerSoon()
}

// trimmed empties a buffer for reuse, or lets it go if a burst has made it large.
func trimmed(buffer []byte) []byte {
	const largestKept = 4 << 20
	if cap(buffer) > largestKept {
		return nil
	}
	return buffer[:0]
}
