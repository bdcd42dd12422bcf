package reach

import (
	"time"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

// This file goes round a direct link that is too narrow for its frames, through a relay that has won a race.
// The direct connection is left open, since the node's other engines share it, and would dial at once if it ended.

// The direct link is tried again after a time that doubles between these.
const shortestStay, longestStay = 2 * time.Second, time.Minute

type detouring struct {
	stay spell
	// detourID is that of the detour which this node has proposed.
	detourID uint64
	// bypassed says that the direct connection is still open, though it is not the link.
	bypassed bool
}

func (ps *Paths) onDetour(l *path) bool { return l.via != nil && ps.now() < l.stay.until }

// BypassedDown follows the end of a direct connection that was not the link.
func (ps *Paths) BypassedDown(p *quorum.Peer) { ps.of(p).bypassed = false }

func (ps *Paths) proposeDetour(l, via *path) {
	l.detourID = ps.newTunnelID()
	ps.sendPacket(l, via, false, ps.greeting(detour, l.detourID))
}

// onDetourPacket takes a proposal or its answer.
func (ps *Paths) onDetourPacket(l, via *path, kind packetKind, id uint64, r *wire.Reader) Arrival {
	incarnation, run := r.Uint64(), r.Uint64()
	if r.Err() != nil || l == via || run != ps.parts.Outbox.RunOf(l.Peer) || !ps.admitsDetour(l, kind, id) {
		return Arrival{}
	}
	ps.openDetour(l, via, kind, id)
	return Arrival{From: l.Peer, Opened: true, Incarnation: incarnation, Run: run}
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
