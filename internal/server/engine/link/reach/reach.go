// Package reach gets a link to each peer that is needed: a direct one if it may and can, and
// otherwise a tunnel through a relay. It is also what a relay does.
package reach

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/liveness"
	"github.com/regrid/regrid/internal/server/engine/link/pacing"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// redialAfter spaces the wishes for one link.
const redialAfter = 20 * time.Millisecond

// Parts are what Paths work with.
type Parts struct {
	Peers    *quorum.Directory
	Outbox   *frame.Outbox
	Liveness *liveness.Detector
	Pacer    *pacing.Pacer
	Clock    *timing.Clock
	Random   *rand.Rand
}

// Paths know the way that each link takes.
type Paths struct {
	// HangUp names peers whose direct links are to be closed, and Dial those to which one is wanted.
	// The caller empties both.
	HangUp, Dial []quorum.NodeID
	// Relayed counts the packets that were passed on for others.
	Relayed uint64

	parts Parts
	self  *quorum.Peer
	paths dense.Map[path]
	grid  grid
	// parking has the paths with parked messages.
	parking []*path
	// packets have come through relays, and await the end of the frame that they were in.
	packets []packet
	opened  int

	// body is scratch space for a packet, and message for the message that carries it.
	body, message []byte
}

// path is the way to one peer.
type path struct {
	*quorum.Peer
	// via is the relay if the link is a tunnel, and otherwise nil.
	via *path
	// dialAt is when the peer may next be dialled.
	dialAt time.Duration

	tunnel
	knocking
	detouring
	relaying
}

// New returns paths on which any node may dial any other.
func New(parts Parts) *Paths { return &Paths{parts: parts, self: parts.Outbox.Self()} }

func (ps *Paths) of(p *quorum.Peer) *path {
	l := ps.paths.At(p.Index)
	l.Peer = p
	return l
}

func (ps *Paths) byID(id quorum.NodeID) *path { return ps.of(ps.parts.Peers.Peer(id)) }

func (ps *Paths) now() time.Duration { return ps.parts.Clock.Awake }

func (ps *Paths) linked(l *path) bool { return ps.parts.Outbox.Linked(l.Peer) }

func (ps *Paths) direct(l *path) bool { return ps.linked(l) && l.via == nil }

// Direct reports whether there is a link to the peer, and it is no tunnel.
func (ps *Paths) Direct(p *quorum.Peer) bool { return ps.direct(ps.of(p)) }

// SetGrid lays out the nodes of a cluster that is too large for a full mesh, and keeps the slice. With none,
// any node may be dialled.
func (ps *Paths) SetGrid(ids []quorum.NodeID) { ps.grid = newGrid(ids) }

// GridSize returns the number of nodes in a cluster that is too large for a full mesh, and otherwise zero.
func (ps *Paths) GridSize() int { return len(ps.grid.ids) }

func (ps *Paths) mayDial(l *path) bool {
	return ps.parts.Liveness.Concerns(l.Peer) || ps.grid.inLine(ps.self.ID, l.ID)
}

// DialDirect asks for a direct link, unless it has just done so, or keeps to a detour.
func (ps *Paths) DialDirect(p *quorum.Peer) {
	if l := ps.of(p); ps.now() >= l.dialAt && !p.Decommissioned && !ps.onDetour(l) {
		if l.bypassed {
			ps.HangUp, l.bypassed = append(ps.HangUp, p.ID), false
		}
		ps.Dial, l.dialAt = append(ps.Dial, p.ID), ps.now()+redialAfter
	}
}

// DirectUp follows the opening of a direct link.
func (ps *Paths) DirectUp(p *quorum.Peer) {
	l := ps.of(p)
	l.offer, l.race, l.bypassed = 0, 0, false
	ps.sendParked(l)
}

// DirectDown ends a direct link, and the tunnels through it.
func (ps *Paths) DirectDown(p *quorum.Peer) {
	relay := ps.of(p)
	ps.unlink(relay)
	for _, other := range ps.parts.Liveness.Watched() { // Idle tunnels have lost nothing, and stay.
		if l := ps.of(other); l.via == relay {
			ps.failTunnel(l)
		}
	}
	ps.reportBreak(relay)
}

// Unlink ends the link to a peer, if there is one.
func (ps *Paths) Unlink(p *quorum.Peer) { ps.unlink(ps.of(p)) }

func (ps *Paths) unlink(l *path) {
	if !ps.linked(l) {
		return
	}
	ps.parts.Outbox.Close(l.Peer)
	l.via, l.nested = nil, false
	// No packet opens a tunnel again, as it would a direct link. So those inside it end too.
	for _, inner := range l.inner {
		if inner.via == l && inner.nested {
			ps.unlink(inner)
		}
	}
	l.inner = nil
	ps.parts.Liveness.LinkBroken(l.Peer)
}

// Complain tells a peer, to which there is a link, that it answers late.
func (ps *Paths) Complain(p *quorum.Peer) {
	l := ps.of(p)
	ps.sendPacket(l, cmp.Or(l.via, l), l.nested, ps.beginPacket(complaint, 0))
	if ps.parts.Pacer.Shortest(p) == 0 { // This link has yet to carry anything both ways, and may end before it does.
		ps.sendThroughAll(l, l, ps.beginPacket(complaint, 0))
	}
}

// Improve is for each tick and each peer that is needed. It looks for a link if there is none, or for a better one.
func (ps *Paths) Improve(p *quorum.Peer) {
	l := ps.of(p)
	switch {
	case !ps.linked(l):
		ps.Seek(p)
	case l.via != nil && ps.mayDial(l):
		ps.DialDirect(p)
	case ps.parts.Liveness.Crowded(): // A link that is really cut ends after 2 s.
	case l.via == nil && ps.parts.Liveness.Overdue(p) && ps.parts.Pacer.Calm():
		ps.Seek(p)
	case l.via == nil && ps.parts.Liveness.Stuck(p):
		ps.beginRace(l)
	}
}
