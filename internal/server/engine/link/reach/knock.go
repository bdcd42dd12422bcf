package reach

import (
	"time"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file looks for a relay. A node sends a knock through one, and the tunnel opens if the
// far end answers with a welcome.

const (
	// knockEvery is the wait for a welcome, which doubles up to slowestKnock.
	knockEvery   = 50 * time.Millisecond
	slowestKnock = 400 * time.Millisecond
	// headStart is how long only a direct link to a neighbour is tried.
	headStart = 500 * time.Millisecond
	// forwardHeadStart is that for a peer which is only forwarded to, so that requests can wait for a tunnel.
	forwardHeadStart = 3 * knockEvery
	// The first loudKnocks knocks go through all neighbours at once, so that a way is found
	// while requests can still wait. Later ones go through one at a time, as the peer is likely
	// dead.
	loudKnocks = 4
	// cornerKnocks are one for each corner of the grid. The next is due after forwardHeadStart.
	cornerKnocks = 2
)

type knocking struct {
	// offer is the id in this node's knocks, and welcomed that in the last which it has answered.
	offer, welcomed uint64
	// knocks counts those of the present offer, and the next is due at knockAt.
	knocks  int
	knockAt time.Duration
	// rotation picks the relay, so that each try takes another.
	rotation int
	// guide is the last node to have said that it hears the peer, of those that could relay to it.
	guide *path
}

// Seek tries to get a link to a peer. If the peer may be dialled, tunnels are tried only once
// that has taken too long. They are tried at once if a direct link exists, since Seek is then
// called only because that link has gone silent.
func (ps *Paths) Seek(p *quorum.Peer) {
	l, now := ps.of(p), ps.now()
	if p.Decommissioned {
		return
	}
	if l.offer == 0 || now-l.knockAt >= slowestKnock {
		l.offer, l.knocks, l.knockAt = ps.newTunnelID(), 0, now
	}
	if !ps.mayDial(l) {
		if now >= l.knockAt {
			ps.knockThroughGrid(l)
		}
		return
	}
	ps.DialDirect(p)
	patience := headStart
	if pacer := ps.parts.Pacer; !ps.parts.Liveness.Concerns(p) {
		patience = min(patience, pacer.Slowed(forwardHeadStart)+2*pacer.RoundTrip(p))
	}
	if !ps.linked(l) && ps.silence(l) < patience {
		l.knockAt = now
	} else if now >= l.knockAt {
		ps.knockThroughNeighbours(l)
	}
}

func (ps *Paths) silence(l *path) time.Duration { return ps.now() - ps.parts.Liveness.HeardAt(l.Peer) }

func (ps *Paths) newTunnelID() uint64 { return ps.parts.Random.Uint64() | 1 }

// Introduce notes that one node has said that it hears another, and so could relay to it.
func (ps *Paths) Introduce(p, by *quorum.Peer) {
	if p != by && ps.canCarry(ps.of(by)) {
		ps.of(p).guide = ps.of(by)
	}
}

// knockThroughGrid takes turns between the corners. The guide is a hop longer, so it is tried
// as well only once they have had their chance.
func (ps *Paths) knockThroughGrid(l *path) {
	ps.knock(l, ps.byID(ps.grid.corner(ps.self.ID, l.ID, l.rotation+l.knocks)))
	// The silence begins anew whenever the peer was not needed for a moment, so the knocks count too.
	silent := l.knocks != 1 && ps.silence(l) >= forwardHeadStart
	if silent || l.knocks > cornerKnocks {
		ps.knockThroughGuide(l)
	}
}

func (ps *Paths) knockThroughGuide(l *path) {
	if guide := l.guide; guide != nil && guide.Heard() && ps.canCarry(guide) {
		ps.sendPacket(l, guide, !ps.direct(guide), ps.greeting(knock, l.offer))
	}
}

func (ps *Paths) knockThroughNeighbours(l *path) {
	loud, first := l.knocks < loudKnocks, ps.nextNeighbour(l)
	ps.knock(l, first)
	if loud {
		ps.sendThroughAll(l, first, ps.greeting(knock, l.offer))
	}
	ps.knockThroughGuide(l)
}

// sendThroughAll gives a packet to each neighbour that could relay it, but one.
func (ps *Paths) sendThroughAll(l, but *path, body []byte) {
	for _, p := range ps.parts.Liveness.Watched() {
		if relay := ps.of(p); relay != but && ps.couldRelay(relay) {
			ps.sendPacket(l, relay, false, body)
		}
	}
}

// nextNeighbour takes turns among the neighbours that could relay to a peer. It returns nil if none could.
func (ps *Paths) nextNeighbour(l *path) *path {
	watched := ps.parts.Liveness.Watched()
	for range watched {
		l.rotation++
		if relay := ps.of(watched[l.rotation%len(watched)]); relay != l && ps.couldRelay(relay) {
			return relay
		}
	}
	return nil
}

func (ps *Paths) couldRelay(l *path) bool {
	return l.Heard() && ps.direct(l) && ps.parts.Liveness.Neighbour(l.Peer)
}

// knock sends one through a relay, unless that is nil, and sets the time for the next.
func (ps *Paths) knock(l, via *path) {
	if knockEvery<<l.knocks > slowestKnock {
		l.offer = ps.newTunnelID() // The welcome to the last may be lost, and is not repeated.
	}
	l.knockAt = ps.now() + min(knockEvery<<l.knocks, slowestKnock)
	l.knocks = (l.knocks + 1) % 8
	if via != nil {
		ps.sendPacket(l, via, false, ps.greeting(knock, l.offer))
	}
}

// admits reports whether a knock or a welcome is to open a tunnel.
func (ps *Paths) admits(l, via *path, kind packetKind, id uint64) bool {
	if kind == welcome {
		// When knocks cross, both ends keep that of the lower node.
		return id != 0 && id == l.offer && (l.via == nil || ps.self.ID < l.ID)
	}
	if l.via != nil && id == l.welcomed {
		return false // It is a copy that took a longer way, and the two may have agreed on another tunnel since.
	}
	// If the relay has only just been heard, this node has probably just come back itself,
	// and will soon have a direct link.
	alive := ps.parts.Liveness
	return !alive.Deaf(via.Peer) && (!alive.Neighbour(l.Peer) || ps.now()-alive.AliveAt(via.Peer) >= headStart)
}
