package reach

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/liveness"
	"github.com/regrid/regrid/internal/server/engine/link/pacing"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

// This file finds out where the narrow place is, when a frame on a direct link takes too long. The receiver
// asks for padding, which wins a race if as much as that frame comes promptly.
//
//   - If the sender's padding wins through a relay, only the link is narrow, and they take a detour. Without
//     that proof a change of link would cut the frame off, and have it sent again for good.
//   - Otherwise, if the relay's own wins, the sender is narrower than its fellows. It is given no slots until
//     its padding wins on the direct link, and it is told whenever a frame takes longer than a request can wait.
//   - If neither wins, the narrow place is here, or everywhere.

const (
	// promptWithin is the time in which a winner would carry the frame, beyond two round trips. On the direct link
	// it need only be too short to start a race.
	promptWithin = liveness.UnheardAfter / 2
	// The padding doubles from firstPadding until it takes measurable time, so that it clogs no link itself.
	firstPadding = 4 << 10
	measurable   = promptWithin / 4
	// The rest between races doubles from timing.IdleTick up to longestRest.
	longestRest = 16 * time.Second
	// unprovenHalfLife is how fast a peer's debt shrinks. Its frame may have been large only because the link was narrow.
	unprovenHalfLife = time.Minute
	// wideningTrips is how many round trips TCP may take over a large frame, on a wide link that has been idle.
	wideningTrips = 10
)

type racing struct {
	race race
	// rest precedes a race against a frame, and retrial one on the direct link.
	rest, retrial spell
	// unproven, unless zero, is the size of a frame that took too long from this peer, and would not have from another.
	// The peer's run had it at unprovenAt.
	unproven    int
	unprovenAt  time.Duration
	unprovenRun uint64
	// toldUntil is when the peer may next be told that it is remote.
	toldUntil time.Duration
}

// race is under way if from is set. The padding comes from that peer through via, which may be the same.
type race struct {
	from, via *path
	// ahead is the size to beat.
	ahead int
	// The last probe has asked for size bytes at askedAt, and the quickest has taken roundTrip.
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

// Narrower reports whether a peer has been too slow to send a frame that another would have sent in time.
func (ps *Paths) Narrower(p *quorum.Peer) bool {
	l := ps.of(p)
	return l.unproven > 0 && l.unprovenRun == ps.parts.Outbox.RunOf(p) && ps.direct(l)
}

// overdue returns for how long a frame has been trickling in, beyond what the link's length explains.
func (ps *Paths) overdue(l *path) time.Duration {
	lasted, _ := ps.parts.Liveness.Trickle(l.Peer)
	return lasted - wideningTrips*ps.parts.Pacer.Length(l.Peer)
}

// tickRace is for a direct link. It starts the race that is due, and ends one that is not answered.
func (ps *Paths) tickRace(l *path) {
	r, now := &l.race, ps.now()
	lasted, ahead := ps.parts.Liveness.Trickle(l.Peer)
	if ps.Narrower(l.Peer) && ps.overdue(l) >= pacing.TooLong {
		ps.sendPacket(l, l, false, ps.beginPacket(clogs, 0))
	}
	switch {
	case lasted < liveness.UnheardAfter:
		ps.tickRetrial(l)
	case r.from != nil && r.via != l:
		if now-r.askedAt >= liveness.UnheardAfter {
			ps.endRace(l, false)
		}
	case now >= l.rest.until:
		if relay := ps.nextNeighbour(l); relay != nil && relay != l {
			ps.beginRace(l, l, relay, ahead)
		}
	}
}

// tellIfRemote is for a peer whose frames are small but late. That clogs its links no less, and the map cannot
// call it far, since no connection can be made over such a round trip. Its link may be full, so it is told seldom.
func (ps *Paths) tellIfRemote(l *path) {
	if ps.linked(l) && ps.now() >= l.toldUntil && ps.parts.Liveness.Remote(l.Peer) {
		l.toldUntil = ps.now() + pacing.TooLong
		ps.sendPacket(l, cmp.Or(l.via, l), l.nested, ps.beginPacket(clogs, 0))
	}
}

func (ps *Paths) tickRetrial(l *path) {
	switch r := &l.race; {
	case r.via == l: // One is under way.
	case ps.Narrower(l.Peer) && l.Heard() && ps.now() >= l.retrial.until:
		ps.beginRace(l, l, l, l.unproven>>((ps.now()-l.unprovenAt)/unprovenHalfLife))
	default:
		*r = race{}
	}
}

func (ps *Paths) beginRace(l, from, via *path, ahead int) {
	l.race = race{from: from, via: via, ahead: ahead, roundTrip: timing.Never}
	ps.sendProbe(&l.race, 0)
}

func (ps *Paths) sendProbe(r *race, size int) {
	r.id, r.size, r.askedAt = ps.newTunnelID(), size, ps.now()
	ps.sendPacket(r.from, r.via, false, binary.AppendUvarint(ps.beginPacket(probe, r.id), uint64(size)))
}

// onPadding asks for more, or decides a peer's race.
func (ps *Paths) onPadding(l *path) {
	r := &l.race
	elapsed := ps.now() - r.askedAt
	r.roundTrip = min(r.roundTrip, elapsed)
	took := elapsed - 2*r.roundTrip
	limit := promptWithin
	if r.via == l {
		limit = liveness.UnheardAfter
	}
	switch lasted, _ := ps.parts.Liveness.Trickle(l.Peer); {
	case r.via != l && lasted < liveness.UnheardAfter: // The frame has won.
		*r = race{}
	case elapsed >= liveness.UnheardAfter+2*ps.parts.Pacer.Length(r.from.Peer):
		ps.endRace(l, false)
	case took < measurable && r.size < min(r.ahead, frame.Large):
		ps.sendProbe(r, max(2*r.size, firstPadding))
	default:
		ps.endRace(l, took.Seconds()*float64(r.ahead) <= limit.Seconds()*float64(r.size))
	}
}

func (ps *Paths) endRace(l *path, won bool) {
	r := l.race
	l.race = race{}
	switch {
	case r.via == l && won:
		l.unproven = 0
	case r.via == l:
		l.retrial.begin(ps.now(), timing.IdleTick, longestRest)
	case r.from == l && !won:
		ps.beginRace(l, r.via, r.via, r.ahead)
	default:
		l.rest.begin(ps.now(), timing.IdleTick, longestRest)
		if r.from == l {
			ps.proposeDetour(l, r.via)
		} else if won && ps.overdue(l) >= liveness.UnheardAfter {
			l.unproven, l.unprovenAt, l.unprovenRun = r.ahead, ps.now(), ps.parts.Outbox.RunOf(l.Peer)
		}
	}
}

// onRacePacket takes one that has come on a direct link, from that peer or through it.
func (ps *Paths) onRacePacket(from, via *path, kind packetKind, id uint64, r *wire.Reader) {
	switch kind {
	case probe:
		if size := r.Uvarint(); size <= frame.Large {
			ps.sendPacket(from, via, false, append(ps.beginPacket(padding, id), make([]byte, size)...))
		}
	case padding:
		for _, p := range ps.parts.Liveness.Watched() {
			if l := ps.of(p); l.race.id == id && l.race.from == from && ps.direct(l) {
				ps.onPadding(l)
			}
		}
	case clogs:
		ps.parts.Liveness.Clogs(from.Peer)
	}
}
