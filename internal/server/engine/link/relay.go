package link

import (
	"time"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

// This file picks relays, and is what a relay does. A relay passes packets on
// unread and may lose them; tunnel.go makes a link out of that.

const (
	// parkedFor and parkedBytes bound what waits for a link that is being dialled.
	parkedFor   = unheardAfter
	parkedBytes = 1 << 20
	// onItsWayFor is how long after a packet the end of a link may have cost it.
	onItsWayFor = unheardAfter
)

type relaying struct {
	// packets have come through relays, and await the end of the frame that they were in.
	packets []packet
	opened  int
	// body is scratch space for a packet.
	body []byte
}

// parking is a link's part in the packets that are relayed for others.
type parking struct {
	// parked are messages that have awaited a direct link since parkedAt.
	parked   []byte
	parkedAt time.Duration
	// relayingUntil is set while relayed packets may be on their way on this link.
	relayingUntil time.Duration
}

// SetRoster names the cluster's nodes, those that are near each other together,
// and keeps the slice. It is advice, on which nodes need not agree.
func (s *Set) SetRoster(ids []quorum.NodeID) {
	s.grid = grid{}
	if len(ids) > s.limits.Mesh {
		s.grid = newGrid(ids)
	}
}

// Crowd returns the number of nodes in a cluster that is too large for a full mesh, and otherwise zero.
func (s *Set) Crowd() int { return len(s.grid.ids) }

func (s *Set) mayDial(l *link) bool { return s.concerns(l) || s.grid.inLine(s.self.ID, l.ID) }

// nextBystander takes turns among the neighbours that could relay to a peer.
func (s *Set) nextBystander(l *link) *link {
	for range s.listed {
		l.tunnel.turn++
		if q := s.listed[l.tunnel.turn%len(s.listed)]; q.couldRelay() {
			return q
		}
	}
	return nil
}

func (l *link) couldRelay() bool { return l.Heard() && l.direct() && l.neighbour }

// canCarry reports whether the link can take a relayed packet. Tunnels nest only once.
func (l *link) canCarry() bool { return l.up && !l.tunnel.nested }

// sendDirect is send for a relayed packet that is worth a dial.
func (s *Set) sendDirect(to *link, message []byte) {
	if to.direct() {
		s.send(to, message)
		return
	}
	if to.Decommissioned || to == s.self {
		return
	}
	s.dialDirect(to)
	if len(to.parked) == 0 {
		to.parkedAt = s.clock.Awake
		s.list(to)
	}
	if len(to.parked) < parkedBytes {
		to.parked = wire.AppendBytes(to.parked, message)
	}
}

func (s *Set) tickParked(l *link) {
	if s.clock.Awake-l.parkedAt >= parkedFor {
		l.parked = nil
	} else {
		s.dialDirect(l)
	}
}

// OnRelay passes a packet on. A stranger with a direct link has chosen this node as a corner, and
// is taken at its word, since its roster may be newer. No one else makes it dial out of line.
func (s *Set) OnRelay(from *quorum.Peer, m *msg.Relay) {
	l := s.of(from)
	if m.Far == 0 || !l.canCarry() {
		return
	}
	switch next := s.of(s.Peer(m.Far)); {
	case next.direct() || l.direct() && !l.neighbour || s.mayDial(next):
		s.sendDirect(next, s.encodeRelayed(l, m.Data))
		s.noteRelayed(l, next)
	case next.canCarry():
		s.send(next, s.encodeRelayed(l, m.Data))
		s.noteRelayed(l, next)
	}
}

func (s *Set) noteRelayed(from, to *link) {
	from.relayingUntil, to.relayingUntil = s.clock.Awake+onItsWayFor, s.clock.Awake+onItsWayFor
	s.Stats.Relayed++
}

func (s *Set) encodeRelayed(from *link, data []byte) []byte {
	s.message = (&msg.Packet{Far: from.ID, Data: data}).Append(msg.Envelope{Kind: msg.KindRelayed}.Append(trimmed(s.message)))
	return s.message
}

// reportBreak tells those with a tunnel through here to a peer that packets may be lost.
// They would otherwise find out by silence, or only when their next request fails.
func (s *Set) reportBreak(l *link) {
	if s.clock.Awake >= l.relayingUntil {
		return
	}
	for _, other := range s.listed {
		if other.canCarry() && s.clock.Awake < other.relayingUntil {
			s.send(other, s.encodeRelayed(l, s.beginPacket(broken, 0)))
		}
	}
}
