package link

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

// A tunnel is a link through a relay. It carries the same frames as a direct link,
// and keeps the same contract by numbering them and ending at the first gap. Nodes
// of a large cluster forward through tunnels, and any two nodes use one while they
// cannot reach each other. A direct link always replaces it.
//
// A forwarder that neither corner can take to an owner goes through another member of the slot.
// That tunnel is nested in the forwarder's tunnel to the member, so it adds no link anywhere.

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
	// nested says that the link to its relay is a tunnel too.
	nested bool
	// inner are the links that have been nested in this tunnel.
	inner []*link
	// guide is the last node to have said that it hears the peer.
	guide *link

	// offer is the id in this node's knocks, and welcomed that in the last which it has answered.
	offer, welcomed uint64
	knocks, turn    int
	knockAt         time.Duration
}

// packet is a relayed message that awaits the end of the frame that it came in.
type packet struct {
	from, via *link
	body      wire.Reader
}

// reach tries to get a link to a peer. If the peer may be dialled, tunnels are tried only once
// that has taken too long. They are tried at once if a direct link exists, since reach is then
// called only because that link has gone silent.
func (s *Set) reach(l *link) {
	t := &l.tunnel
	if l.Decommissioned {
		return
	}
	if t.offer == 0 || s.clock.Awake-t.knockAt >= slowestKnock {
		t.offer, t.knocks, t.knockAt = s.newTunnelID(), 0, s.clock.Awake
	}
	if !s.mayDial(l) {
		if s.clock.Awake >= t.knockAt {
			s.knockThroughGrid(l)
		}
		return
	}
	s.dialDirect(l)
	patience := headStart
	if !s.concerns(l) {
		patience = min(patience, s.Slowed(forwardHeadStart)+2*l.delay.base)
	}
	if !l.up && s.clock.Awake-l.heardAt < patience {
		t.knockAt = s.clock.Awake
	} else if s.clock.Awake >= t.knockAt {
		s.knockAround(l)
	}
}

// Introduce notes that one node has said that it hears another, and so could relay to it.
func (s *Set) Introduce(p, by *quorum.Peer) {
	if p != by {
		s.of(p).tunnel.guide = s.of(by)
	}
}

// knockThroughGrid takes turns between the corners. The guide is a hop longer, so it is tried
// as well only once they have had their chance.
func (s *Set) knockThroughGrid(l *link) {
	t := &l.tunnel
	s.knock(l, s.of(s.Peer(s.grid.corner(s.self.ID, l.ID, t.turn+t.knocks))))
	if t.knocks != 1 && s.clock.Awake-l.heardAt >= forwardHeadStart {
		s.knockThroughGuide(l)
	}
}

func (s *Set) knockThroughGuide(l *link) {
	if guide := l.tunnel.guide; guide != nil && guide.Heard() && guide.canCarry() {
		s.sendPacket(l, guide, !guide.direct(), s.greeting(knock, l.tunnel.offer))
	}
}

func (s *Set) newTunnelID() uint64 { return s.random.Uint64() | 1 }

func (s *Set) knockAround(l *link) {
	loud, first := l.tunnel.knocks < loudKnocks, s.nextBystander(l)
	s.knock(l, first)
	for _, q := range s.listed {
		if loud && q != first && q.couldRelay() {
			s.sendPacket(l, q, false, s.greeting(knock, l.tunnel.offer))
		}
	}
	s.knockThroughGuide(l)
}

func (s *Set) knock(l, via *link) {
	t := &l.tunnel
	if knockEvery<<t.knocks > slowestKnock {
		t.offer = s.newTunnelID() // The welcome to the last may be lost, and is not repeated.
	}
	t.knockAt = s.clock.Awake + min(knockEvery<<t.knocks, slowestKnock)
	t.knocks = (t.knocks + 1) % 8
	if via != nil {
		s.sendPacket(l, via, false, s.greeting(knock, t.offer))
	}
}

// beginPacket starts a packet in scratch space.
func (s *Set) beginPacket(kind step, id uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(trimmed(s.body), byte(kind)), id)
}

// sendPacket gives a packet to a relay, on a direct link unless it is nested.
func (s *Set) sendPacket(to, via *link, nested bool, body []byte) {
	s.body = body
	s.message = (&msg.Packet{Far: to.ID, Data: body}).Append(msg.Envelope{Kind: msg.KindRelay}.Append(trimmed(s.message)))
	if !nested {
		s.sendDirect(via, s.message)
	} else if via.canCarry() {
		s.send(via, s.message)
	}
}

func (s *Set) greeting(kind step, id uint64) []byte {
	body := binary.LittleEndian.AppendUint64(s.beginPacket(kind, id), s.self.Incarnation)
	return binary.LittleEndian.AppendUint64(body, s.self.run)
}

func (s *Set) sendThroughTunnel(l *link, frame []byte) {
	t := &l.tunnel
	t.sent++
	s.sendPacket(l, l.via, t.nested, wire.AppendBytes(binary.AppendUvarint(s.beginPacket(carry, t.id), t.sent), frame))
}

func (s *Set) closeTunnel(l *link) {
	s.sendHangUp(l)
	s.unlink(l)
}

// CloseTunnel ends a tunnel that has brought a malformed message.
func (s *Set) CloseTunnel(p *quorum.Peer) {
	if l := s.of(p); l.via != nil {
		s.closeTunnel(l)
	}
}

// sendHangUp spares the far end the wait for silence.
func (s *Set) sendHangUp(l *link) {
	if l.via.direct() || l.tunnel.nested {
		s.sendPacket(l, l.via, l.tunnel.nested, s.beginPacket(hangUp, l.tunnel.id))
	}
}

// failTunnel makes the next tunnel try another relay first.
func (s *Set) failTunnel(l *link) {
	l.tunnel.turn++
	s.closeTunnel(l)
}

// failTunnelsThrough leaves idle tunnels alone, which have lost nothing.
func (s *Set) failTunnelsThrough(relay *link) {
	for _, l := range s.listed {
		if l.via == relay {
			s.failTunnel(l)
		}
	}
}

// endInnerTunnels follows the end of a tunnel. Unlike a direct link, no packet opens it again.
func (s *Set) endInnerTunnels(outer *link) {
	for _, l := range outer.tunnel.inner {
		if l.via == outer && l.tunnel.nested {
			s.unlink(l)
		}
	}
	outer.tunnel.inner = nil
}

// OnRelayed keeps a packet for OpenPacket.
func (s *Set) OnRelayed(from *quorum.Peer, m *msg.Relayed) {
	if via := s.of(from); m.Far != 0 && m.Far != s.self.ID && via.canCarry() {
		s.packets = append(s.packets, packet{s.of(s.Peer(m.Far)), via, wire.NewReader(m.Data)})
	}
}

// OpenPacket handles the next packet of the frame that has just been dealt with, and
// returns its messages, if any. A bad one is no fault of the relay's, and counts as lost.
func (s *Set) OpenPacket() (in Inbound, found bool) {
	if s.opened == len(s.packets) {
		clear(s.packets)
		s.packets, s.opened = s.packets[:0], 0
		return Inbound{}, false
	}
	k := &s.packets[s.opened]
	s.opened++
	// A tunnel is not wanted while a direct link works, as far as this end knows.
	if k.from.Decommissioned || k.from == k.via || !k.via.canCarry() || k.via.via == k.from || k.from.direct() && !s.overdue(k.from) {
		return Inbound{}, true
	}
	return s.openPacket(k.from, k.via, &k.body), true
}

func (s *Set) openPacket(l, via *link, r *wire.Reader) Inbound {
	kind, id := step(r.Byte()), r.Uint64()
	current := l.via != nil && l.tunnel.id == id
	switch {
	case r.Err() != nil:
	case kind == knock || kind == welcome:
		incarnation, run := r.Uint64(), r.Uint64()
		if r.Err() == nil && !current && s.admitsTunnel(l, via, kind, id) {
			s.openTunnel(l, via, kind, id, incarnation, run)
		}
	case kind == hangUp && current:
		s.unlink(l)
	case kind == broken && l.via == via:
		s.failTunnel(l)
	case kind == carry && current && l.via == via:
		return s.receiveThroughTunnel(l, r)
	case kind == carry:
		s.sendPacket(l, via, !via.direct(), s.beginPacket(hangUp, id))
	}
	return Inbound{}
}

func (s *Set) admitsTunnel(l, via *link, kind step, id uint64) bool {
	if kind == knock && l.via != nil && id == l.tunnel.welcomed {
		return false // It is a copy that took a longer way, and the two may have settled on another tunnel since.
	}
	if kind == knock {
		// If the relay has only just been heard, this node has probably just come back itself,
		// and will soon have a direct link.
		return !via.says(flagUnheard) && (!l.neighbour || s.clock.Awake-via.aliveAt >= headStart)
	}
	// When knocks cross, both ends settle on that of the lower node.
	return id != 0 && id == l.tunnel.offer && (l.via == nil || s.self.ID < l.ID)
}

func (s *Set) openTunnel(l, via *link, kind step, id, incarnation, run uint64) {
	t := &l.tunnel
	if l.direct() {
		s.Output.HangUp = append(s.Output.HangUp, l.ID)
	}
	s.unlink(l)
	if kind == knock {
		t.welcomed = id
		s.sendPacket(l, via, !via.direct(), s.greeting(welcome, id))
	} else {
		t.offer = 0
	}
	t.id, t.sent, t.received = id, 0, 0
	l.via, t.nested = via, !via.direct()
	if t.nested && !slices.Contains(via.tunnel.inner, l) {
		via.tunnel.inner = append(via.tunnel.inner, l)
	}
	s.connect(l, incarnation, run)
}

func (s *Set) receiveThroughTunnel(l *link, r *wire.Reader) Inbound {
	number, frame := r.Uvarint(), r.Bytes()
	if r.Err() != nil || number <= l.tunnel.received {
		return Inbound{}
	}
	l.tunnel.received++
	if number == l.tunnel.received {
		if in, err := s.openFrame(l, frame); err == nil {
			return in
		}
	}
	s.closeTunnel(l)
	return Inbound{}
}
