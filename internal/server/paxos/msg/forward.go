package msg

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

// This file has the messages that take requests to owners, and packets past a relay.
// Consensus sees none of them.

// numbersSize bounds what a forward or reply takes beside its texts.
const numbersSize = 40

// Forward is a client's request. It runs under the envelope's epoch and no other, so
// one that was stuck on the way cannot land behind its own resending.
type Forward struct {
	Key, Op     []byte
	Ticket      uint64
	RequestKind byte
	// ResentBy is the session of a request that may have been sent before, or zero.
	ResentBy uint64
	// Micros is how long the sender will wait for the answer.
	Micros uint32
}

func (*Forward) Kind() Kind { return KindForward }

func (m *Forward) Append(dst []byte) []byte {
	dst = pool.Grow(dst, len(m.Key)+len(m.Op)+numbersSize)
	dst = binary.LittleEndian.AppendUint64(wire.AppendBytes(wire.AppendBytes(dst, m.Key), m.Op), m.Ticket)
	return binary.AppendUvarint(binary.AppendUvarint(append(dst, m.RequestKind), m.ResentBy), uint64(m.Micros))
}

func (m *Forward) Read(r *wire.Reader) {
	m.Key, m.Op, m.Ticket = r.Bytes(), r.Bytes(), r.Uint64()
	m.RequestKind, m.ResentBy, m.Micros = r.Byte(), r.Uvarint(), r.Uint32()
}

// Outcome is an owner's answer to a forward.
type Outcome byte

const (
	// Answered comes with the reply.
	Answered Outcome = iota
	// Refused means that it did not run, and should not be sent again.
	Refused
	// Misdirected means that it did not run, as the node does not serve that epoch now. It may later.
	Misdirected
	// Interrupted means that it ran, but the tenure ended before it was known to be chosen.
	Interrupted
	// AnsweredAll is Answered for further tickets too.
	AnsweredAll
)

// PlaceBits are the low bits of a ticket, which mean something only to the forwarder. The rest is the number of its try, which wraps around.
const PlaceBits = 20

// Reply answers a forward.
type Reply struct {
	Ticket  uint64
	Outcome Outcome
	Reply   []byte
	// Others has the further tickets of AnsweredAll, in eight bytes each. All are of one slot.
	Others []byte
}

func (*Reply) Kind() Kind { return KindReply }

func (m *Reply) Append(dst []byte) []byte {
	dst = pool.Grow(dst, len(m.Reply)+len(m.Others)+numbersSize)
	dst = wire.AppendBytes(append(binary.LittleEndian.AppendUint64(dst, m.Ticket), byte(m.Outcome)), m.Reply)
	if m.Outcome == AnsweredAll {
		dst = wire.AppendBytes(dst, m.Others)
	}
	return dst
}

func (m *Reply) Read(r *wire.Reader) {
	*m = Reply{r.Uint64(), Outcome(r.Below(uint64(AnsweredAll) + 1)), r.Bytes(), nil}
	if m.Outcome == AnsweredAll {
		m.Others = r.Bytes()
	}
}

// Warning names a write that is about to be sent again, behind an earlier request of
// its session for the same key.
type Warning struct {
	Try, Session uint64
	Key, Op      []byte
}

func (*Warning) Kind() Kind { return KindWarning }

func (m *Warning) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, m.Try), m.Session)
	return wire.AppendBytes(wire.AppendBytes(dst, m.Key), m.Op)
}

func (m *Warning) Read(r *wire.Reader) { *m = Warning{r.Uvarint(), r.Uvarint(), r.Bytes(), r.Bytes()} }

// Who asks for a slot's owner, and says that a request awaits it.
type Who struct{ empty }

func (*Who) Kind() Kind { return KindWho }

// CutOff is never sent. It keeps the later kinds at their numbers.
type CutOff struct{ empty }

func (*CutOff) Kind() Kind { return KindCutOff }

// Packet is a piece of a tunnel, and the node at its far end.
type Packet struct {
	Far  quorum.NodeID
	Data []byte
}

func (m *Packet) Append(dst []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(dst, uint64(m.Far)), m.Data...)
}

func (m *Packet) Read(r *wire.Reader) { *m = Packet{quorum.NodeID(r.Uint64()), r.Take(r.Len())} }

// Relay asks a node to pass a packet on.
type Relay struct{ Packet }

func (*Relay) Kind() Kind { return KindRelay }

// Relayed is a packet that has been passed on.
type Relayed struct{ Packet }

func (*Relayed) Kind() Kind { return KindRelayed }

// PeekKey returns the key that a repair is about, given a reader of its body.
func PeekKey(r wire.Reader) []byte {
	r.Byte()
	return r.Bytes()
}

// PeekTicket returns that of a reply, given a reader of its body.
func PeekTicket(r wire.Reader) uint64 { return r.Uint64() }

// Peek returns the kind and slot of an encoded message, unchecked. It reports false if that is too short.
func Peek(message []byte) (kind Kind, slot uint16, ok bool) {
	if len(message) < 3 {
		return 0, 0, false
	}
	return Kind(message[0]), binary.LittleEndian.Uint16(message[1:]), true
}

// PeekNumber returns that of the batch or try which an encoded answer is for.
func PeekNumber(message []byte) uint64 {
	r := wire.NewReader(message)
	if ReadEnvelope(&r).Kind == KindReply {
		return PeekTicket(r) >> PlaceBits
	}
	return r.Uvarint()
}
