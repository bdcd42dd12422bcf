package engine

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/wire"
)

// A tunnel is a link through a relay. It carries the same frames as a direct link,
// and keeps the same contract by numbering them and ending at the first gap. Nodes
// of a large cluster forward through tunnels, and any two nodes use one while they
// cannot reach each other. A direct link always replaces it.

const (
	// knockEvery is the wait for a welcome, which doubles up to slowestKnock.
	knockEvery   = 50 * time.Millisecond
	slowestKnock = 400 * time.Millisecond
	// headStart is how long only the preferred kind of link is tried.
	headStart = 500 * time.Millisecond
	// calmQueue is the congestion up to which a silent link is taken for a cut one.
	calmQueue = 4 * harmlessQueue
	// staleAfter is the silence after which a tunnel is not trusted with a new
	// request, since its relay or far end may have gone unnoticed.
	staleAfter = 5 * time.Second
)

// step is a packet's first byte. The tunnel's id follows, then the fields named here.
type step byte

const (
	knock   step = iota // incarnation, run
	welcome             // incarnation, run
	carry               // number, frame
	hangUp              // nothing
	broken              // nothing, and no id: it is the relay's own word
)

type tunnel struct {
	id             uint64
	sent, received uint64

	// offer is the id in this node's knocks, which it has sent since knockingSince.
	offer                  uint64
	knocks, turn           int
	knockAt, knockingSince time.Duration
}

// packet is a relayed message that awaits the end of the frame that it came in.
type packet struct {
	from, via *peer
	body      wire.Reader
}

// reach tries for a link to p. If p is only forwarded to, the roster's relays go
// first, and otherwise a direct link does. Later any neighbour may relay, and at
// once if there is a direct link, which must have gone silent.
func (n *Node) reach(p *peer) {
	t := &p.tunnel
	if p.lost {
		return
	}
	if t.offer == 0 || n.awake-t.knockAt >= slowestKnock {
		t.offer, t.knocks, t.knockAt, t.knockingSince = n.newTunnelID(), 0, n.awake, n.awake
	}
	corners, count := n.roster.corners(n.cfg.ID, p.id)
	switch {
	case p.linked || n.awake-t.knockingSince >= headStart:
		if n.dialDirect(p); n.awake >= t.knockAt {
			n.knock(p, n.nextBystander(p))
		}
	case count == 0 || n.concerns(p):
		n.dialDirect(p)
		t.knockAt = n.awake
	case n.awake >= t.knockAt:
		n.knock(p, n.peer(corners[(t.turn+t.knocks)%count]))
	}
}

func (n *Node) newTunnelID() uint64 { return n.random.Uint64() | 1 }

func (n *Node) knock(p, via *peer) {
	t := &p.tunnel
	if knockEvery<<t.knocks > slowestKnock {
		t.offer = n.newTunnelID() // The welcome to the last may be lost, and is not repeated.
	}
	t.knockAt = n.awake + min(knockEvery<<t.knocks, slowestKnock)
	t.knocks = (t.knocks + 1) % 8
	if via != nil {
		n.greet(p, via, knock, t.offer)
	}
}

func (n *Node) beginPacket(to *peer, s step, id uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(n.beginRelayed(to.id), byte(s)), id)
}

func (n *Node) greet(p, via *peer, s step, id uint64) {
	m := binary.LittleEndian.AppendUint64(n.beginPacket(p, s, id), n.cfg.Incarnation)
	n.sendDirect(via, binary.LittleEndian.AppendUint64(m, n.cfg.Run))
}

func (n *Node) sendThroughTunnel(p *peer, frame []byte) {
	t := &p.tunnel
	t.sent++
	n.sendDirect(p.via, wire.AppendBytes(binary.AppendUvarint(n.beginPacket(p, carry, t.id), t.sent), frame))
}

func (n *Node) closeTunnel(p *peer) {
	n.sendHangUp(p)
	n.unlink(p)
}

// sendHangUp spares the far end the wait for silence.
func (n *Node) sendHangUp(p *peer) {
	if p.via.direct() {
		n.send(p.via, n.beginPacket(p, hangUp, p.tunnel.id))
	}
}

// failTunnel makes the next tunnel try another relay first.
func (n *Node) failTunnel(p *peer) {
	p.tunnel.turn++
	n.closeTunnel(p)
}

// failTunnelsThrough leaves idle tunnels alone, which have lost nothing.
func (n *Node) failTunnelsThrough(relay *peer) {
	for _, p := range n.peerList {
		if p.via == relay {
			n.failTunnel(p)
		}
	}
}

func (n *Node) onRelayed(e envelope, r *wire.Reader) {
	from := NodeID(r.Uint64())
	if body := r.Take(r.Len()); r.Err() == nil && from != 0 && from != n.cfg.ID && e.from.direct() {
		n.packets = append(n.packets, packet{n.peer(from), e.from, wire.NewReader(body)})
	}
}

// openPackets handles those of the frame that has just been dispatched. A bad one
// is no fault of the relay's, and counts as lost.
func (n *Node) openPackets() {
	for i := range n.packets {
		if k := &n.packets[i]; !k.from.lost && k.from != k.via && k.from.mayTunnel() {
			n.openPacket(k.from, k.via, &k.body)
		}
	}
	clear(n.packets)
	n.packets = n.packets[:0]
}

// mayTunnel is false while a direct link works, as far as this end knows.
func (p *peer) mayTunnel() bool { return !p.direct() || p.neighbour && !p.alive }

func (n *Node) openPacket(p, via *peer, r *wire.Reader) {
	s, id := step(r.Byte()), r.Uint64()
	current := p.via != nil && p.tunnel.id == id
	switch {
	case r.Err() != nil:
	case s == knock || s == welcome:
		if incarnation, run := r.Uint64(), r.Uint64(); r.Err() == nil && !current && n.admitsTunnel(p, via, s, id) {
			n.openTunnel(p, via, s, id, incarnation, run)
		}
	case s == hangUp && current:
		n.unlink(p)
	case s == broken && p.via == via:
		n.failTunnel(p)
	case s == carry && current && p.via == via:
		n.receiveThroughTunnel(p, r)
	case s == carry:
		n.sendDirect(via, n.beginPacket(p, hangUp, id))
	}
}

func (n *Node) admitsTunnel(p, via *peer, s step, id uint64) bool {
	if s == knock {
		// If the relay is new, this node may just have come back, and a direct link is near.
		return !via.deaf && (!p.neighbour || n.awake-via.aliveAt >= headStart)
	}
	// When knocks cross, both ends settle on that of the lower node.
	return id != 0 && id == p.tunnel.offer && (p.via == nil || n.cfg.ID < p.id)
}

func (n *Node) openTunnel(p, via *peer, s step, id, incarnation, run uint64) {
	t := &p.tunnel
	if p.direct() {
		n.reclaimReady()
		n.ready.HangUp = append(n.ready.HangUp, p.id)
	}
	n.unlink(p)
	if s == knock {
		n.greet(p, via, welcome, id)
	} else {
		t.offer = 0
	}
	t.id, t.sent, t.received = id, 0, 0
	p.via = via
	n.link(p, incarnation, run)
}

func (n *Node) receiveThroughTunnel(p *peer, r *wire.Reader) {
	number, frame := r.Uvarint(), r.Bytes()
	if r.Err() != nil || number <= p.tunnel.received {
		return
	}
	if p.tunnel.received++; number != p.tunnel.received || n.receiveFrame(p, frame) != nil {
		n.closeTunnel(p)
	}
}
