// Package link keeps a node in touch with its peers. It packs messages into frames, paces
// them, finds a way round a broken link, and is the node's one failure detector.
//
// A link delivers a prefix of what was sent, in order. Speed depends on that, and no answer does.
package link

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// Event is a change in how a peer is heard. The peer's fields have changed already.
type Event struct {
	Kind EventKind
	Peer *quorum.Peer
}

// EventKind says what has happened to a peer.
type EventKind byte

const (
	// Regained says that it is alive.
	Regained EventKind = iota
	// Suspected says that it is overdue, and Cleared that it has been heard after all.
	Suspected
	Cleared
	// Silenced says that it counts as gone, though its link stays and may yet deliver.
	Silenced
	// Broken says that its link has ended, and that frames may be lost.
	Broken
	// HealthChanged says that it may have become fit or unfit to own slots.
	HealthChanged
)

// Output is what the caller must do. It empties the lists itself.
type Output struct {
	// Events must be acted on before any message that is received after them.
	Events []Event
	Frames []Frame
	// HangUp names peers whose links are to be closed, and Dial those to which one is wanted.
	HangUp, Dial []quorum.NodeID
}

// Stats count the times that a frame was held back, and the packets passed on for others.
type Stats struct{ Paced, Relayed uint64 }

// Set is a node's links. It is not safe for concurrent use.
type Set struct {
	Output Output
	Stats  Stats

	clock  *timing.Clock
	limits *limit.Limits
	random *rand.Rand
	peers  *quorum.Directory
	links  dense.Map[link]
	// self is a link too: a node sends itself the same messages.
	self *link
	// listed has the links that are alive, needed or owed something. It leaves the rest
	// out, so that no step's work grows with the cluster.
	listed []*link

	own Health
	// notAdriftAt is the last time that the node was certainly not adrift.
	notAdriftAt time.Duration

	grid       grid
	jams       jams
	neighbours neighbourhood
	congestion congestion
	relaying
	outbox
	vote vote
}

// link is the state of one peer's link.
type link struct {
	*quorum.Peer
	run uint64
	// up says that there is a link, and via is its relay if it is a tunnel.
	up  bool
	via *link
	// generation counts the links that have ended.
	generation uint32
	listed     bool

	framing
	contact
	silence silence
	delay   delay
	wall    wall
	tunnel  tunnel
	parking
}

// New returns a set with no links. Run is new at every start of the process.
func New(self *quorum.Peer, run uint64, peers *quorum.Directory, clock *timing.Clock, limits *limit.Limits, random *rand.Rand) *Set {
	s := &Set{clock: clock, limits: limits, random: random, peers: peers}
	s.self = s.of(self)
	s.self.run, s.self.up, s.self.Alive, s.self.out = run, true, true, nil
	return s
}

func (s *Set) of(p *quorum.Peer) *link {
	l := s.links.At(p.Index)
	if l.Peer == nil {
		l.Peer, l.heardAt, l.reachedAt, l.out = p, s.clock.Awake, s.clock.Uptime(), emptyFrame(nil)
	}
	return l
}

func (l *link) direct() bool { return l.up && l.via == nil }

func (s *Set) emit(kind EventKind, l *link) {
	s.Output.Events = append(s.Output.Events, Event{kind, l.Peer})
}

func (s *Set) list(l *link) {
	if !l.listed && l != s.self {
		l.listed, s.listed = true, append(s.listed, l)
	}
}

// Self returns this node's own entry.
func (s *Set) Self() *quorum.Peer { return s.self.Peer }

// Peer returns a node's entry.
func (s *Set) Peer(id quorum.NodeID) *quorum.Peer { return s.peers.Peer(id) }

// Generation returns a number that changes whenever the peer's link ends.
func (s *Set) Generation(p *quorum.Peer) uint32 { return s.of(p).generation }

// Up reports a new direct link to one run of a peer.
func (s *Set) Up(id quorum.NodeID, incarnation, run uint64) {
	l := s.of(s.Peer(id))
	if l == s.self || l.Decommissioned {
		return
	}
	s.unlink(l)
	l.out, l.parked, l.tunnel.offer = append(l.out, l.parked...), nil, 0
	s.connect(l, incarnation, run)
}

func (s *Set) connect(l *link, incarnation, run uint64) {
	if l.run != run {
		l.switchRun(l.run, run)
	}
	l.Incarnation, l.run, l.up = incarnation, run, true
	l.delay, l.hadPostscript = delay{base: l.delay.base}, 0
	s.touch(l)
	s.hear(l, 0)
}

// Down reports that a peer's direct link has ended.
func (s *Set) Down(id quorum.NodeID) {
	if l := s.directLink(id); l != nil {
		s.unlink(l)
		s.failTunnelsThrough(l)
		s.reportBreak(l)
	}
}

func (s *Set) directLink(id quorum.NodeID) *link {
	if p := s.peers.Find(id); p != nil && p != s.self.Peer && s.of(p).direct() {
		return s.of(p)
	}
	return nil
}

func (s *Set) unlink(l *link) {
	if l.up {
		s.forget(l)
		s.lose(l, Broken)
	}
}

func (s *Set) forget(l *link) {
	l.up, l.via, l.tunnel.nested, l.out = false, nil, false, emptyFrame(nil)
	l.generation++
	s.endInnerTunnels(l)
}

// DeclareLost stops listening to a node for good, and reports whether that is news.
func (s *Set) DeclareLost(id quorum.NodeID) bool {
	l := s.of(s.Peer(id))
	if l == s.self || l.Decommissioned {
		return false
	}
	s.unlink(l)
	l.Decommissioned = true
	return true
}

// Tick looks at the timers. It asks for the finer tick itself when it needs it.
func (s *Set) Tick() {
	s.judgeCongestion()
	for _, l := range s.listed {
		if len(l.parked) > 0 {
			s.tickParked(l)
		}
		if l.up || s.needs(l) {
			s.tickLink(l)
		}
	}
	s.neighbours.survey(s.listed)
	s.tickAdrift()
	s.vote.count(s.listed)
	s.listed = slices.DeleteFunc(s.listed, func(l *link) bool {
		l.listed = l.Alive || s.needs(l) || len(l.parked) > 0
		return !l.listed
	})
}

func (s *Set) tickLink(l *link) {
	if l.Alive {
		s.judgeSilence(l)
	}
	switch {
	case !l.up:
		s.reach(l)
		return
	case l.via != nil && s.needs(l) && s.mayDial(l):
		s.dialDirect(l)
	case l.direct() && s.needs(l) && s.overdue(l) && s.congestion.recent < calmQueue:
		s.reach(l)
	}
	if s.heartbeatDue(l) {
		s.touch(l)
	}
}

// Slowed lengthens a wait that is meant to outlast a round trip or two, by the network's standing queue.
func (s *Set) Slowed(wait time.Duration) time.Duration { return wait + 2*s.congestion.queue }
