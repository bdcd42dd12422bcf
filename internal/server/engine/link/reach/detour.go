package reach

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/liveness"
	"github.com/regrid/regrid/internal/wire"
)

// This file goes round a direct link that works, but is so slow or lossy that requests fail. If the fault is at either node, every
// relay is as slow, and a change of link would only cut frames off and have them sent again. So a relay must first
// win a *race*: it must carry padding to the peer and back promptly, while the direct link is still stuck.
//
// The direct connection is left open meanwhile.

const (
	// The padding grows fourfold between these, so that it clogs no narrow link itself.
	firstPadding, lastPadding = 2 << 10, 128 << 10
	// promptWithin is the time that each may take, beyond twice that of the first.
	promptWithin = liveness.UnheardAfter / 2
	// shortestStay is the first time for which a detour is kept.
	shortestStay = 2 * time.Second
	longestSpell = time.Minute
)

type detouring struct {
	// race is the id of the probe or proposal that awaits its answer, or zero.
	race uint64
	// The last probe has left at probedAt with padded bytes, and the first has taken firstTrip.
	padded              int
	probedAt, firstTrip time.Duration
	// rest precedes the next race, and stay the next try of the direct link.
	rest, stay spell
	// bypassed says that the direct connection may still be open, though it is not the link.
	bypassed bool
}

// spell is a wait that doubles each time, unless the last is long past.
type spell struct{ length, until time.Duration }

func (s *spell) begin(now, shortest time.Duration) {
	if now-s.until > longestSpell {
		s.length = 0
	}
	s.length = min(max(2*s.length, shortest), longestSpell)
	s.until = now + s.length
}

func (ps *Paths) onDetour(l *path) bool { return l.via != nil && ps.now() < l.stay.until }

// beginRace is for a direct link that is stuck.
func (ps *Paths) beginRace(l *path) {
	if ps.now() < l.rest.until {
		return
	}
	if relay := ps.nextNeighbour(l); relay != nil {
		l.rest.begin(ps.now(), liveness.UnheardAfter)
		ps.probe(l, relay, firstPadding)
	}
}

func (ps *Paths) probe(l, via *path, size int) {
	l.race, l.padded, l.probedAt = ps.newTunnelID(), size, ps.now()
	l.rest.until = ps.now() + l.rest.length
	body := binary.AppendUvarint(ps.beginPacket(probe, l.race), uint64(size))
	ps.sendPacket(l, via, false, append(body, make([]byte, size)...))
}

func (ps *Paths) onProbe(l, via *path, id uint64, r *wire.Reader) {
	if size := r.Uvarint(); size <= frame.Large {
		ps.sendPacket(l, via, false, append(ps.beginPacket(padding, id), make([]byte, size)...))
	}
}

// onPadding asks for more, or decides the race.
func (ps *Paths) onPadding(l, via *path) {
	took := ps.now() - l.probedAt
	if l.padded == firstPadding {
		l.firstTrip = min(took, promptWithin)
	}
	switch stuck := ps.direct(l) && ps.parts.Liveness.Stuck(l.Peer); {
	case !stuck && l.padded == firstPadding: // It was a false alarm, as after a pause, and has cost next to nothing.
		l.race, l.rest = 0, spell{}
	case !stuck || took > 2*l.firstTrip+promptWithin:
		l.race = 0
	case l.padded < lastPadding:
		ps.probe(l, via, 4*l.padded)
	default:
		l.race = ps.newTunnelID()
		ps.sendPacket(l, via, false, ps.greeting(detour, l.race))
	}
}

// onDetourPacket takes one of a race or of what follows it, which has come on a direct link.
func (ps *Paths) onDetourPacket(l, via *path, kind packetKind, id uint64, r *wire.Reader) Arrival {
	awaited := id != 0 && id == l.race
	switch {
	case kind == probe:
		ps.onProbe(l, via, id, r)
	case l == via:
	case kind == padding && awaited:
		ps.onPadding(l, via)
	case kind == detour && ps.direct(l) && id != l.welcomed,
		// When two proposals cross, both ends keep that of the lower node.
		kind == detoured && awaited && (ps.direct(l) || ps.onDetour(l) && ps.self.ID < l.ID):
		if incarnation, run := r.Uint64(), r.Uint64(); r.Err() == nil && run == ps.parts.Outbox.RunOf(l.Peer) {
			ps.openDetour(l, via, kind, id)
			return Arrival{From: l.Peer, Opened: true, Incarnation: incarnation, Run: run}
		}
	}
	return Arrival{}
}

func (ps *Paths) openDetour(l, via *path, kind packetKind, id uint64) {
	if ps.direct(l) {
		ps.DirectDown(l.Peer)
		l.bypassed, l.rest = true, spell{}
		l.stay.begin(ps.now(), shortestStay)
	}
	ps.unlink(l)
	if kind == detour {
		l.welcomed = id
		ps.sendPacket(l, via, false, ps.greeting(detoured, id))
	} else {
		l.race = 0
	}
	ps.beginTunnel(l, via, id)
}
