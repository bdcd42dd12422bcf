// Package hub joins a node's shards to its links. Links belong to the node: it has one failure
// detector, one pacer and one vote on the time of day, and a frame has the messages of any shards.
//
// Each shard has a Port. The hub sorts what arrives into the ports' queues, in order with the news of
// its links, and a port keeps its shard's own picture of the peers from those. So shards run side
// by side, and none reads anything that another changes. At the end of a step the port hands its
// mail over, and the hub sends each peer one frame with whatever has gathered.
//
// Like a shard, the hub has no sockets, files, clocks or goroutines. It has one lock.
package hub

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/health"
	"github.com/regrid/regrid/internal/server/engine/link/liveness"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/spin"
)

// stuckAfter is how long one shard's step may take before the whole node falls silent. The other
// shards' frames would otherwise keep the peers from taking its slots over.
const stuckAfter = liveness.UnheardAfter / 2

// Config is what a Hub needs to know of its node. The fields are described at engine.Config.
type Config struct {
	ID               quorum.NodeID
	Incarnation, Run uint64
	Version          release.Version
	Layout           Layout
	Limits           *limit.Limits
	Notes            Notes
}

// Hub is a node's links. Ports may be used beside it and beside each other. Its own methods belong to one goroutine at a time.
type Hub struct {
	cfg   Config
	ports []*Port

	// mu guards the rest, and each port's shared part.
	mu    spin.Mutex
	clock timing.Clock
	channels
	// links counts those that have begun, and so gives each its serial number.
	links uint64
	answers
	sorter sorter
	noting noting
	// own is the node's health, as the last shard to end a step has found it.
	own health.Condition
	// These name the shards of which something holds.
	owning, stalled, late, slow, listening, stepping, wanting Mask
	jams                                                      []quorum.NodeID
	// roomWord is what the neighbours were last told of room.
	roomWord frame.Flags

	refused []Refusal
	ready   Ready
}

// Ready is the I/O that the node's links call for. It is valid until the next Flush.
type Ready struct {
	Frames []Frame
	// Refused are peers whose links are to be closed, since a shard could not read a message or a lane has overflowed.
	Refused []Refusal
	// HangUp names more peers whose links are to be closed. The hub has let go of those.
	HangUp []quorum.NodeID
	// Dial names peers to which a link is wanted. The hub repeats the wish while it lasts.
	Dial []quorum.NodeID
	// Wake is the longest that the caller may wait before the next Advance, Tick and Flush.
	Wake time.Duration
	// Distance is the round trip to the nearest majority, without its queues.
	Distance time.Duration
	// RoomWanted says that an owner has large writes for this node, which await Node.SetBacked.
	RoomWanted bool
}

// Frame is one for a peer.
type Frame struct {
	To      quorum.NodeID
	Channel int
	Data    []byte
}

// Refusal says why a peer's link is to end.
type Refusal struct {
	ID    quorum.NodeID
	Cause error
}

// New returns a hub with no links.
func New(cfg Config) *Hub {
	h := &Hub{cfg: cfg}
	h.openChannels(rand.New(rand.NewPCG(cfg.Run, ^uint64(cfg.ID))))
	h.own = h.all[0].Health.Own
	for shard := range cfg.Layout.Shards {
		h.ports = append(h.ports, newPort(h, shard))
	}
	return h
}

// Port returns a shard's.
func (h *Hub) Port(shard int) *Port { return h.ports[shard] }

// Advance sets the clocks, and lets go of the answers that awaited commits up to the last durable one. Read the
// clocks after taking the frames that follow from their queues, so that none seems to have arrived earlier than it did.
func (h *Hub) Advance(mono time.Duration, wall time.Time, durable uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.setClock(mono, wall)
	if durable > h.durable {
		h.durable = durable
		h.release()
		h.wake(h.stalled)
	}
}

// setClock never goes back, though workers that have read the clocks in one order may get here in another.
func (h *Hub) setClock(mono time.Duration, wall time.Time) {
	if mono >= h.clock.Now {
		h.clock.Advance(mono, wall)
	}
}

// Up reports a new link to one run of a peer.
func (h *Hub) Up(id quorum.NodeID, incarnation, run uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.links++
	direct := h.links
	for _, c := range h.all {
		c.Up(id, incarnation, run)
		h.passNews(c, direct)
	}
	h.greet(id)
}

// Down reports that a peer's link has ended, and that frames may be lost.
func (h *Hub) Down(id quorum.NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.all {
		c.Down(id)
		h.passNews(c, 0)
	}
	delete(h.connected, id)
}

// Arriving reports that bytes have come from a peer since the last frame that Receive was given. Call it at
// least whenever TickDue holds.
func (h *Hub) Arriving(id quorum.NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.inUse() {
		c.Arriving(id)
	}
}

// SetJams names the peers whose links cannot take what they have been sent, until it is
// called again. Large operations wait for them, so that the rest is not stuck behind.
func (h *Hub) SetJams(ids []quorum.NodeID) {
	if slices.Equal(ids, h.jams) { // Only this method changes them.
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.jams) > 0 {
		h.wake(h.cfg.Layout.All())
	}
	h.jams = append(h.jams[:0], ids...)
	for _, c := range h.all {
		c.Jams.Set(ids)
	}
}

// SetRoster names the cluster's nodes, those that are near each other together,
// and keeps the slice. It is advice, on which nodes need not agree.
func (h *Hub) SetRoster(ids []quorum.NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.all {
		c.SetRoster(ids)
	}
}

// StandAside benches the node from the next tick on, as complaints would.
func (h *Hub) StandAside() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.inUse() {
		c.Liveness.StandAside()
	}
}

// DeclareLost records that a node's disk will never come back. It is never listened to again.
func (h *Hub) DeclareLost(id quorum.NodeID) (news bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if id == h.cfg.ID || h.all[0].Peer(id).Decommissioned {
		return false
	}
	for _, c := range h.all {
		p := c.Peer(id)
		c.Paths.Unlink(p)
		p.Decommissioned = true
		h.passNews(c, 0)
	}
	h.tell(h.cfg.Layout.All(), Input{Kind: Lost, from: id})
	return true
}

// TickDue reports whether Tick will look at the timers.
func (h *Hub) TickDue() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.clock.Awake >= h.clock.NextTick
}

// Tick follows the frames that had arrived by the time of Advance. It judges the peers' silence, if that is due.
func (h *Hub) Tick() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.clock.Awake < h.clock.NextTick {
		return
	}
	h.clock.PlanIdleTick()
	h.tickNotes()
	for _, c := range h.inUse() {
		benched := c.Health.Own.Benched
		c.Health.SetOwn(h.own)
		c.Tick()
		h.passNews(c, 0)
		if c.Health.Own.Benched != benched {
			h.wake(c.shards)
		}
	}
}

// Flush returns one frame for each peer that is owed one, with all the mail that steps have left.
func (h *Hub) Flush() *Ready {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := &h.ready
	clear(r.Frames)
	r.Frames, r.HangUp, r.Dial = h.takeNotices(r.Frames[:0]), r.HangUp[:0], r.Dial[:0]
	r.Refused, h.refused = h.refused, nil
	r.Wake, r.Distance, r.RoomWanted = timing.Never, 0, h.askForRoom()
	for _, c := range h.inUse() {
		if h.stuck() {
			h.clock.TickBy(h.clock.Awake + timing.BusyTick)
		} else {
			h.flushChannel(c)
		}
		r.HangUp, r.Dial = append(r.HangUp, c.Paths.HangUp...), append(r.Dial, c.Paths.Dial...)
		c.Paths.HangUp, c.Paths.Dial = c.Paths.HangUp[:0], c.Paths.Dial[:0]
		r.Distance = max(r.Distance, c.Pacer.Distance())
	}
	r.Wake = min(r.Wake, max(h.clock.NextTick-h.clock.Awake, 0))
	return r
}

func (h *Hub) flushChannel(c *channel) {
	c.Health.SetOwn(h.own)
	c.Health.Own.Room /= len(h.inUse()) // Each engine of release 5 takes all that it is told of.
	c.Liveness.Owner = h.owning != 0
	jams := c.Lanes.Jams()
	h.ready.Wake = min(h.ready.Wake, c.Flush(true))
	if c.Lanes.Jams() < jams {
		h.wake(c.shards)
	}
	for _, f := range c.Frames {
		h.ready.Frames = append(h.ready.Frames, Frame{f.To, c.number, f.Data})
	}
	clear(c.Frames)
	c.Frames = c.Frames[:0]
}

func (h *Hub) stuck() bool {
	for shard := range h.stepping.Each {
		if h.clock.Awake-h.ports[shard].shared.beganAt >= stuckAfter {
			return true
		}
	}
	return false
}

// wake asks for a step of some shards.
func (h *Hub) wake(shards Mask) {
	for shard := range shards.Each {
		h.ports[shard].Wake()
	}
}

// Counts returns how often a frame has been held back, and how many packets have been passed on for others.
func (h *Hub) Counts() (paced, relayed uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.all {
		paced, relayed = paced+c.Paced, relayed+c.Paths.Relayed
	}
	return paced, relayed
}
