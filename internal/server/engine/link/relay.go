package link

import (
	"math"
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
	roster roster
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

// roster lays a large cluster's nodes out in a square. A node reaches any other
// through one in its own row and the other's column, or the other way round. So it
// needs links only along its row and column: about 60 in a cluster of 1,000.
type roster struct {
	ids   []quorum.NodeID
	place map[quorum.NodeID]int
	width int
}

// SetRoster names the cluster's nodes, those that are near each other together,
// and keeps the slice. It is advice, on which nodes need not agree.
func (s *Set) SetRoster(ids []quorum.NodeID) {
	s.roster = roster{}
	if len(ids) <= s.limits.Mesh {
		return
	}
	s.roster = roster{ids, make(map[quorum.NodeID]int, len(ids)), int(math.Ceil(math.Sqrt(float64(len(ids)))))}
	for i, id := range ids {
		s.roster.place[id] = i
	}
}

// corners returns the relays between two nodes, best first, or none if the two
// are to have a link of their own.
func (r *roster) corners(from, to quorum.NodeID) (relays [2]quorum.NodeID, count int) {
	a, listed := r.place[from]
	b, alsoListed := r.place[to]
	if !listed || !alsoListed || a/r.width == b/r.width || a%r.width == b%r.width {
		return relays, 0
	}
	for _, corner := range [...]int{a - a%r.width + b%r.width, b - b%r.width + a%r.width} {
		if corner < len(r.ids) { // the last row may be short
			relays[count] = r.ids[corner]
			count++
		}
	}
	return relays, count
}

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

// sendDirect is send without tunnels, for the two legs of a relayed packet.
func (s *Set) sendDirect(to *link, message []byte) {
	if to.direct() {
		s.send(to, message)
		return
	}
	if to.Lost || to == s.self {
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

// OnRelay passes a packet on.
func (s *Set) OnRelay(from *quorum.Peer, m *msg.Relay) {
	if l := s.of(from); m.Far != 0 && l.direct() {
		next := s.of(s.Peer(m.Far))
		s.sendDirect(next, s.encodeRelayed(l, m.Data))
		l.relayingUntil, next.relayingUntil = s.clock.Awake+onItsWayFor, s.clock.Awake+onItsWayFor
		s.Stats.Relayed++
	}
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
		if other.direct() && s.clock.Awake < other.relayingUntil {
			s.send(other, s.encodeRelayed(l, s.beginPacket(broken, 0)))
		}
	}
}
