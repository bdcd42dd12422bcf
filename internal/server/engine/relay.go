package engine

import (
	"encoding/binary"
	"math"

	"github.com/regrid/regrid/internal/wire"
)

// This file picks relays, and is what a relay does. A relay passes packets on
// unread and may lose them; tunnel.go makes a link out of that.

const (
	// parkedFor and parkedBytes bound what waits for a link that is being dialled.
	parkedFor   = suspectAfter
	parkedBytes = 1 << 20
	// onItsWayFor is how long after a packet the end of a link may have cost it.
	onItsWayFor = suspectAfter
)

// roster lays a large cluster's nodes out in a square. A node reaches any other
// through one in its own row and the other's column, or the other way round. So it
// needs links only along its row and column: about 60 in a cluster of 1,000.
type roster struct {
	ids   []NodeID
	place map[NodeID]int
	width int
}

// SetRoster names the cluster's nodes, those that are near each other together,
// and keeps the slice. It is advice, on which nodes need not agree.
func (n *Node) SetRoster(ids []NodeID) {
	n.roster = roster{}
	if len(ids) <= n.limits.Mesh {
		return
	}
	n.roster = roster{ids, make(map[NodeID]int, len(ids)), int(math.Ceil(math.Sqrt(float64(len(ids)))))}
	for i, id := range ids {
		n.roster.place[id] = i
	}
}

// corners returns the relays between two nodes, best first, or none if the two
// are to have a link of their own.
func (r *roster) corners(from, to NodeID) (relays [2]NodeID, count int) {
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

// nextBystander takes turns among the neighbours that could relay to p.
func (n *Node) nextBystander(p *peer) *peer {
	for range n.peerList {
		p.tunnel.turn++
		if q := n.peerList[p.tunnel.turn%len(n.peerList)]; q.neighbour && q.alive && q.direct() {
			return q
		}
	}
	return nil
}

// beginRelayed starts a message that a relay is to pass on.
func (n *Node) beginRelayed(to NodeID) []byte {
	return binary.LittleEndian.AppendUint64(n.begin(msgRelay, 0, 0), uint64(to))
}

// sendDirect is send without tunnels, for the two legs of a relayed packet.
func (n *Node) sendDirect(to *peer, message []byte) {
	if to.direct() {
		n.send(to, message)
		return
	}
	n.message = message
	if to.lost || to == n.self {
		return
	}
	n.dialDirect(to)
	if len(to.parked) == 0 {
		to.parkedAt = n.awake
		n.listPeer(to)
	}
	if len(to.parked) < parkedBytes {
		to.parked = wire.AppendBytes(to.parked, message)
	}
}

func (n *Node) tickParked(p *peer) {
	if n.awake-p.parkedAt >= parkedFor {
		p.parked = nil
	} else {
		n.dialDirect(p)
	}
}

func (n *Node) onRelay(e envelope, r *wire.Reader) {
	to, packet := NodeID(r.Uint64()), r.Take(r.Len())
	if r.Err() == nil && to != 0 && e.from.direct() {
		next := n.peer(to)
		n.sendDirect(next, append(n.beginRelayedFrom(e.from), packet...))
		e.from.relayingUntil, next.relayingUntil = n.awake+onItsWayFor, n.awake+onItsWayFor
		n.stats.Relayed++
	}
}

func (n *Node) beginRelayedFrom(p *peer) []byte {
	return binary.LittleEndian.AppendUint64(n.begin(msgRelayed, 0, 0), uint64(p.id))
}

// reportBreak tells those with a tunnel to p through here that packets may be lost.
// They would otherwise find out by silence, or only when their next request fails.
func (n *Node) reportBreak(p *peer) {
	if n.awake >= p.relayingUntil {
		return
	}
	for _, q := range n.peerList {
		if q.direct() && n.awake < q.relayingUntil {
			n.send(q, binary.LittleEndian.AppendUint64(append(n.beginRelayedFrom(p), byte(broken)), 0))
		}
	}
}
