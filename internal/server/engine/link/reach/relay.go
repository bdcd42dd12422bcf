package reach

import (
	"bytes"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/liveness"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file is what a relay does. It passes packets on unread and may lose them; tunnel.go makes
// a link out of that.

const (
	// parkedFor and mostParkedBytes bound what waits for a link that is being dialled.
	parkedFor       = liveness.UnheardAfter
	mostParkedBytes = 1 << 20
	// onItsWayFor is how long after a packet the end of a link may have cost it.
	onItsWayFor = liveness.UnheardAfter
)

// relaying is a path's part in the packets that it takes to other nodes.
type relaying struct {
	// parked are messages that have awaited a direct link since parkedAt.
	parked      [][]byte
	parkedBytes int
	parkedAt    time.Duration
	// relayingUntil is set while relayed packets may be on their way on this link.
	relayingUntil time.Duration
}

// canCarry reports whether the link can take a relayed packet. Tunnels nest only once.
func (ps *Paths) canCarry(l *path) bool { return ps.linked(l) && !l.nested }

// sendDirect sends a message that is worth a dial.
func (ps *Paths) sendDirect(to *path, message []byte) {
	if ps.direct(to) {
		ps.parts.Outbox.SendEncoded(to.Peer, message)
		return
	}
	if to.Decommissioned {
		return
	}
	ps.DialDirect(to.Peer)
	if len(to.parked) == 0 {
		to.parkedAt = ps.now()
		if !slices.Contains(ps.parking, to) {
			ps.parking = append(ps.parking, to)
		}
	}
	if to.parkedBytes < mostParkedBytes {
		to.parked, to.parkedBytes = append(to.parked, bytes.Clone(message)), to.parkedBytes+len(message)
	}
}

func (ps *Paths) sendParked(l *path) {
	for _, message := range l.parked {
		ps.parts.Outbox.SendEncoded(l.Peer, message)
	}
	l.parked, l.parkedBytes = nil, 0
}

// Tick goes on dialling for the messages that are parked, and drops those that have waited too long.
func (ps *Paths) Tick() {
	ps.parking = slices.DeleteFunc(ps.parking, func(l *path) bool {
		if len(l.parked) > 0 && ps.now()-l.parkedAt < parkedFor {
			ps.DialDirect(l.Peer)
			return false
		}
		l.parked, l.parkedBytes = nil, 0
		return true
	})
}

// OnRelay passes a packet on. A stranger with a direct link has chosen this node as a corner, and
// is taken at its word, since its roster may be newer. No one else makes it dial out of line.
func (ps *Paths) OnRelay(from *quorum.Peer, m *msg.Relay) {
	l := ps.of(from)
	if m.Far == 0 || !ps.canCarry(l) {
		return
	}
	next := ps.byID(m.Far)
	switch {
	case ps.direct(next) || ps.direct(l) && !ps.parts.Liveness.Neighbour(from) || ps.mayDial(next):
		ps.sendDirect(next, ps.wrap(msg.KindRelayed, l, m.Data))
	case ps.canCarry(next):
		ps.parts.Outbox.SendEncoded(next.Peer, ps.wrap(msg.KindRelayed, l, m.Data))
	default:
		return
	}
	l.relayingUntil, next.relayingUntil = ps.now()+onItsWayFor, ps.now()+onItsWayFor
	ps.Relayed++
	if ps.parts.Liveness.HeldUp(next.Peer) {
		ps.parts.Outbox.SendEncoded(from, ps.wrap(msg.KindRelayed, next, ps.beginPacket(coming, 0)))
	}
}

// Arriving follows bytes on a direct link that have ended no frame.
func (ps *Paths) Arriving(from *quorum.Peer) {
	relay := ps.of(from)
	if !ps.parts.Liveness.HeldUp(from) {
		return
	}
	for _, p := range ps.parts.Liveness.Watched() {
		if ps.of(p).via == relay {
			ps.parts.Liveness.Carried(p)
		}
	}
}

// reportBreak tells those with a tunnel through here to a peer that packets may be lost.
// They would otherwise find out by silence, or only when their next request fails.
func (ps *Paths) reportBreak(l *path) {
	if ps.now() >= l.relayingUntil {
		return
	}
	for _, p := range ps.parts.Liveness.Watched() {
		if other := ps.of(p); ps.canCarry(other) && ps.now() < other.relayingUntil {
			ps.parts.Outbox.SendEncoded(p, ps.wrap(msg.KindRelayed, l, ps.beginPacket(broken, 0)))
		}
	}
}
