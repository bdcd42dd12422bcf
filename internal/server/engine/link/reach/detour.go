package reach

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/liveness"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

// This file goes round a direct link that is too narrow for its frames. A change of link cuts the frame off, and
// if the narrow place is at either node, no relay is any better. So a relay must first win a race: while the frame
// still trickles in, padding of that size must come through the relay, and promptly.
//
// The direct connection is left open, since the node's other engines share it, and would dial at once if it ended.

const (
	// promptWithin is the time in which the way round must carry the frame, beyond its round trip.
	promptWithin = liveness.UnheardAfter / 2
	// The padding doubles from firstPadding until it takes measurable time, so that it clogs no link itself.
	firstPadding = 4 << 10
	measurable   = promptWithin / 4
	// The rest after a lost race, and the stay on a detour, double up to these. They start afresh after twice as long.
	longestRest = 16 * time.Second
	longestStay = time.Minute
	// shortestStay is how soon the direct link is first tried again.
	shortestStay = 2 * time.Second
)

type detouring struct {
	race       race
	rest, stay spell
	// detourID is that of the detour which this node has proposed.
	detourID uint64
	// bypassed says that the direct connection is still open, though it is not the link.
	bypassed bool
}

// race is under way if via is set. Its last probe has left at askedAt, and the first took roundTrip.
type race struct {
	via                *path
	id                 uint64
	size               int
	askedAt, roundTrip time.Duration
}

// spell is a wait that doubles each time, unless the last is long past.
type spell struct{ length, until time.Duration }

func (s *spell) begin(now, shortest, longest time.Duration) {
	if now-s.until > 2*longest {
		s.length = 0
	}
	s.length = min(max(2*s.length, shortest), longest)
	s.until = now + s.length
}

func (ps *Paths) onDetour(l *path) bool { return l.via != nil && ps.now() < l.stay.until }

// BypassedDown follows the end of a direct connection that was not the link.
func (ps *Paths) BypassedDown(p *quorum.Peer) { ps.of(p).bypassed = false }

// tickProbe starts a race if a frame on the direct link has taken too long, and ends one that is not answered.
func (ps *Paths) tickProbe(l *path) {
	lasted, _ := ps.parts.Liveness.Trickle(l.Peer)
	switch {
	case lasted < liveness.UnheardAfter:
		l.race = race{}
	case l.race.via != nil && ps.now()-l.race.askedAt >= liveness.UnheardAfter:
		ps.loseRace(l)
	case l.race.via == nil && ps.now() >= l.rest.until:
		if relay := ps.nextNeighbour(l); relay != nil && relay != l {
			l.race = race{via: relay}
			ps.sendProbe(l, 0)
		}
	}
}

func (ps *Paths) loseRace(l *path) {
	l.race = race{}
	l.rest.begin(ps.now(), timing.IdleTick, longestRest)
}

func (ps *Paths) sendProbe(l *path, size int) {
	r := &l.race
	r.id, r.size, r.askedAt = ps.newTunnelID(), size, ps.now()
	ps.sendPacket(l, r.via, false, binary.AppendUvarint(ps.beginPacket(probe, r.id), uint64(size)))
}

// onPadding asks for more, or decides the race.
func (ps *Paths) onPadding(l *path) {
	r := &l.race
	lasted, ahead := ps.parts.Liveness.Trickle(l.Peer)
	took := ps.now() - r.askedAt - r.roundTrip
	switch {
	case lasted < liveness.UnheardAfter:
		*r = race{}
	case r.size == 0:
		r.roundTrip = took
		ps.sendProbe(l, firstPadding)
	case took < measurable && r.size < min(ahead, frame.Large):
		ps.sendProbe(l, 2*r.size)
	case took.Seconds()*float64(ahead) > promptWithin.Seconds()*float64(r.size):
		ps.loseRace(l)
	default:
		l.detourID = ps.newTunnelID()
		ps.sendPacket(l, r.via, false, ps.greeting(detour, l.detourID))
		ps.loseRace(l) // unless it is answered
	}
}

// openDetourPacket reports whether a packet is of this file's kinds, which count though the direct link works.
func (ps *Paths) openDetourPacket(l, via *path, r wire.Reader, arrival *Arrival) bool {
	kind, id := packetKind(r.Byte()), r.Uint64()
	switch {
	case kind < probe || kind > detoured:
		return false
	case r.Err() != nil || !ps.direct(via):
	case kind == probe:
		if size := r.Uvarint(); size <= frame.Large {
			ps.sendPacket(l, via, false, append(ps.beginPacket(padding, id), make([]byte, size)...))
		}
	case kind == padding:
		if l.race.via == via && l.race.id == id && ps.direct(l) {
			ps.onPadding(l)
		}
	default:
		incarnation, run := r.Uint64(), r.Uint64()
		if r.Err() == nil && run == ps.parts.Outbox.RunOf(l.Peer) && ps.admitsDetour(l, kind, id) {
			ps.openDetour(l, via, kind, id)
			*arrival = Arrival{From: l.Peer, Opened: true, Incarnation: incarnation, Run: run}
		}
	}
	return true
}

func (ps *Paths) admitsDetour(l *path, kind packetKind, id uint64) bool {
	if kind == detour {
		return ps.direct(l) && id != l.welcomed
	}
	// When two cross, both ends keep that of the lower node.
	return id != 0 && id == l.detourID && (ps.direct(l) || ps.onDetour(l) && ps.self.ID < l.ID)
}

func (ps *Paths) openDetour(l, via *path, kind packetKind, id uint64) {
	if ps.direct(l) {
		ps.DirectDown(l.Peer)
		l.bypassed, l.race, l.rest = true, race{}, spell{}
		l.stay.begin(ps.now(), shortestStay, longestStay)
	}
	ps.unlink(l)
	if kind == detour {
		l.welcomed = id
		ps.sendPacket(l, via, false, ps.greeting(detoured, id))
	} else {
		l.detourID = 0
	}
	ps.beginTunnel(l, via, id)
}
