package reach

import (
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/scratch"
	"github.com/regrid/regrid/internal/wire"
)

// A tunnel is a link through a relay. It carries the same frames as a direct link,
// and keeps the same contract by numbering them and ending at the first gap. Nodes
// of a large cluster forward through tunnels, and any two nodes use one while they
// cannot reach each other, or as a detour. A direct link always replaces it.
//
// A forwarder that neither corner can take to an owner goes through another member of the slot.
// That tunnel is nested in the forwarder's tunnel to the member, so it adds no link anywhere.

// packetKind is a packet's first byte. The tunnel's id follows, then the fields named here.
type packetKind byte

const (
	knock     packetKind = iota // incarnation, run
	welcome                     // incarnation, run
	carry                       // number, frame
	hangUp                      // nothing
	broken                      // nothing, and no id: it is the relay's own word
	coming                      // nothing, and no id: it is the relay's word that a frame trickles in
	probe                       // size, and perhaps padding
	padding                     // as many bytes as the probe has asked for
	complaint                   // nothing, and no id
	detour                      // as knock
	detoured                    // as welcome
)

type tunnel struct {
	id             uint64
	sent, received uint64
	// nested says that the link to its relay is a tunnel too.
	nested bool
	// inner are the links that have been nested in this tunnel.
	inner []*path
}

// packet is a relayed message that awaits the end of the frame that it came in.
type packet struct {
	from, via *path
	body      wire.Reader
}

// Arrival is what a packet has brought: a frame, a new tunnel, or nothing that concerns the caller.
type Arrival struct {
	From  *quorum.Peer
	Frame []byte
	// Opened asks the caller to begin a link to that incarnation and run of the peer.
	Opened           bool
	Incarnation, Run uint64
}

// Relays returns the number of relays between this node and a peer, which is at most two.
func (ps *Paths) Relays(p *quorum.Peer) int {
	switch l := ps.of(p); {
	case l.nested:
		return 2
	case l.via != nil:
		return 1
	}
	return 0
}

// beginPacket starts a packet in scratch space.
func (ps *Paths) beginPacket(kind packetKind, id uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(scratch.Reuse(ps.body), byte(kind)), id)
}

func (ps *Paths) greeting(kind packetKind, id uint64) []byte {
	body := binary.LittleEndian.AppendUint64(ps.beginPacket(kind, id), ps.self.Incarnation)
	return binary.LittleEndian.AppendUint64(body, ps.parts.Outbox.Run())
}

// wrap returns a message with a packet to or from a far node. It lasts until the next.
func (ps *Paths) wrap(kind msg.Kind, far *path, body []byte) []byte {
	ps.message = (&msg.Packet{Far: far.ID, Data: body}).Append(msg.Envelope{Kind: kind}.Append(scratch.Reuse(ps.message)))
	return ps.message
}

// sendPacket gives a packet to a relay, on a direct link unless it is nested. One for the relay itself
// goes as if that had passed it on.
func (ps *Paths) sendPacket(to, via *path, nested bool, body []byte) {
	ps.body = body
	if to == via {
		ps.parts.Outbox.SendEncoded(to.Peer, ps.wrap(msg.KindRelayed, ps.of(ps.self), body))
		return
	}
	message := ps.wrap(msg.KindRelay, to, body)
	if !nested {
		ps.sendDirect(via, message)
	} else if ps.canCarry(via) {
		ps.parts.Outbox.SendEncoded(via.Peer, message)
	}
}

// SendThroughTunnel puts a frame among the messages for the peer's relay.
func (ps *Paths) SendThroughTunnel(to *quorum.Peer, data []byte) {
	l := ps.of(to)
	l.sent++
	ps.sendPacket(l, l.via, l.nested, wire.AppendBytes(binary.AppendUvarint(ps.beginPacket(carry, l.id), l.sent), data))
}

// CloseTunnel ends the link to a peer if it is a tunnel. The peer learns of that when it next sends a frame, or is knocked at.
func (ps *Paths) CloseTunnel(p *quorum.Peer) {
	if l := ps.of(p); l.via != nil {
		ps.unlink(l)
	}
}

// FailTunnel is CloseTunnel for one whose relay may be at fault, so that the next tries another first.
func (ps *Paths) FailTunnel(p *quorum.Peer) {
	if l := ps.of(p); l.via != nil {
		ps.failTunnel(l)
	}
}

func (ps *Paths) failTunnel(l *path) {
	l.rotation++
	ps.unlink(l)
}

// OnRelayed keeps a packet for OpenPacket.
func (ps *Paths) OnRelayed(from *quorum.Peer, m *msg.Relayed) {
	if via := ps.of(from); m.Far != 0 && m.Far != ps.self.ID && ps.canCarry(via) {
		ps.packets = append(ps.packets, packet{ps.byID(m.Far), via, wire.NewReader(m.Data)})
	}
}

// OpenPacket handles the next packet that has been kept. A bad one is no fault of the relay's, and counts as lost.
func (ps *Paths) OpenPacket() (arrival Arrival, found bool) {
	if ps.opened == len(ps.packets) {
		clear(ps.packets)
		ps.packets, ps.opened = ps.packets[:0], 0
		return Arrival{}, false
	}
	k := &ps.packets[ps.opened]
	ps.opened++
	kind, id := packetKind(k.body.Byte()), k.body.Uint64()
	switch {
	case k.body.Err() != nil || k.from.Decommissioned || !ps.canCarry(k.via) || k.via.via == k.from:
	case kind == complaint:
		ps.parts.Liveness.Complained(k.from.Peer)
	case kind >= probe && ps.direct(k.via):
		arrival = ps.onDetourPacket(k.from, k.via, kind, id, &k.body)
	case k.from == k.via:
	case ps.direct(k.from) && !ps.parts.Liveness.Overdue(k.from.Peer):
		// No tunnel is wanted while the direct link works, as far as this end knows.
	default:
		arrival = ps.openPacket(k.from, k.via, kind, id, &k.body)
	}
	return arrival, true
}

func (ps *Paths) openPacket(l, via *path, kind packetKind, id uint64, r *wire.Reader) Arrival {
	current := l.via != nil && l.id == id
	switch {
	case kind == knock || kind == welcome:
		incarnation, run := r.Uint64(), r.Uint64()
		if r.Err() == nil && !current && ps.admits(l, via, kind, id) {
			ps.openTunnel(l, via, kind, id)
			return Arrival{From: l.Peer, Opened: true, Incarnation: incarnation, Run: run}
		}
	case kind == hangUp && current:
		ps.unlink(l)
	case kind == broken && l.via == via:
		ps.failTunnel(l)
	case kind == coming && l.via == via:
		ps.parts.Liveness.Carried(l.Peer)
	case kind == carry && current && l.via == via:
		return ps.receiveThroughTunnel(l, r)
	case kind == carry:
		ps.sendPacket(l, via, !ps.direct(via), ps.beginPacket(hangUp, id))
	}
	return Arrival{}
}

func (ps *Paths) openTunnel(l, via *path, kind packetKind, id uint64) {
	if ps.direct(l) {
		ps.HangUp = append(ps.HangUp, l.ID)
	}
	ps.unlink(l)
	if kind == knock {
		l.welcomed = id
		ps.sendPacket(l, via, !ps.direct(via), ps.greeting(welcome, id))
	} else {
		l.offer = 0
	}
	ps.beginTunnel(l, via, id)
}

func (ps *Paths) beginTunnel(l, via *path, id uint64) {
	l.id, l.sent, l.received = id, 0, 0
	l.via, l.nested = via, !ps.direct(via)
	if l.nested && !slices.Contains(via.inner, l) {
		via.inner = append(via.inner, l)
	}
}

func (ps *Paths) receiveThroughTunnel(l *path, r *wire.Reader) Arrival {
	number, data := r.Uvarint(), r.Bytes()
	if r.Err() != nil || number <= l.received {
		return Arrival{}
	}
	l.received++
	if number != l.received {
		ps.unlink(l)
		return Arrival{}
	}
	return Arrival{From: l.Peer, Frame: data}
}
