package datagram

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	requestNonceAt  = 1 + ticketSize
	requestLengthAt = requestNonceAt + nonceSize
	requestHead     = requestLengthAt + 2
	requestOverhead = requestHead + stampSize + noteSize + tagSize
	noteSize        = 11
)

// InRESP3 goes before a command whose reply is to be in that version.
const InRESP3 = "3"

// Note is what a request tells a busy node of its sender. Like a hint it is advice, and a wrong one harms only that sender's user.
type Note struct {
	// Shed is the share of its calls to this node, in 256ths, that the client holds back at present.
	Shed uint8
	// Awaited is zero, unless earlier attempts of the call have been unanswered for so long. It travels in whole milliseconds.
	Awaited time.Duration
	// Node and Zone then say where the first of them went.
	Node, Zone Name
}

func (n Note) append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint16(append(dst, n.Shed), uint16(min(n.Awaited.Milliseconds(), math.MaxUint16)))
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, uint32(n.Node)), uint32(n.Zone))
}

func readNote(b []byte) Note {
	return Note{
		Shed: b[0], Awaited: time.Duration(binary.LittleEndian.Uint16(b[1:])) * time.Millisecond,
		Node: Name(binary.LittleEndian.Uint32(b[3:])), Zone: Name(binary.LittleEndian.Uint32(b[7:])),
	}
}

// WentAway reports whether the call's first attempt went to one of those nodes or zones.
func (n Note) WentAway(away [MaxAway]Name) bool {
	return slices.ContainsFunc(away[:], func(name Name) bool { return name != 0 && (name == n.Node || name == n.Zone) })
}

// AppendRequest appends a packet with one command in RESP, of up to MaxCommand bytes, and pads it to size if it is shorter.
// Without a command it is a probe, whose reply is as long as itself. The nonce is that of the reply.
func (t *Ticket) AppendRequest(dst []byte, stamp Stamp, note Note, command []byte, size int) ([]byte, Nonce) {
	if len(command) > MaxCommand || size > MaxSize {
		panic(fmt.Sprintf("datagram: a command of %d bytes in a packet of %d", len(command), size))
	}
	start := len(dst)
	size = max(size, requestOverhead+len(command))
	dst = slices.Grow(dst, size)[:start+size]
	packet := append(append(dst[start:start], kindRequest), t.sealed[:]...)
	nonce := packet[requestNonceAt:requestLengthAt]
	packet = binary.LittleEndian.AppendUint16(packet[:requestLengthAt], uint16(len(command)))
	packet = append(note.append(stamp.append(packet)), command...)
	rand.Read(nonce) // It comes last, so that a snapshot cannot part a nonce from its text.
	packet = seal(t.toNode, packet, requestHead, nonce)
	clear(dst[start+len(packet):])
	return dst, Nonce(nonce)
}

// Request is one that a node has opened. It allocates nothing if it is used again.
type Request struct {
	Nonce Nonce
	Stamp Stamp
	Note  Note
	// Command lies in the packet.
	Command []byte
	// Retired says that the ticket is under a key that will soon be dropped.
	Retired bool

	held   [heldSize]byte
	cipher anyKey
}

// Login is that of the request's ticket.
func (r *Request) Login() Login { return Login(r.held[2*keySize:]) }

// Holder is a hash of the request's ticket, which only its holder knows.
func (r *Request) Holder() uint32 { return binary.LittleEndian.Uint32(r.held[:]) }

// ReplyKey seals the reply.
func (r *Request) ReplyKey() *Key { return (*Key)(r.held[keySize:]) }

// The errors of OpenRequest.
var (
	ErrMalformed = errors.New("the packet is no request, or has been altered")
	ErrTicket    = errors.New("the request's ticket is under no key of this node's")
)

// RequestNonce returns the nonce of a packet that has the form of a request. Nothing vouches for it yet.
func RequestNonce(packet []byte) (nonce *Nonce, ok bool) {
	if len(packet) < requestOverhead || len(packet) > MaxSize || packet[0] != kindRequest {
		return nil, false
	}
	return (*Nonce)(packet[requestNonceAt:]), true
}

// OpenRequest decrypts a packet in place, and fills r in. With ErrTicket it sets only the nonce. A nil Keyring has no keys.
func (k *Keyring) OpenRequest(packet []byte, r *Request) error {
	nonce, ok := RequestNonce(packet)
	if !ok {
		return ErrMalformed
	}
	r.Nonce = *nonce
	end := requestOverhead + int(binary.LittleEndian.Uint16(packet[requestLengthAt:]))
	if end > len(packet) {
		return ErrMalformed
	}
	if k == nil {
		return ErrTicket
	}
	if r.Retired, ok = k.open(packet[1:requestNonceAt], &r.held); !ok {
		return ErrTicket
	}
	plain, ok := open(r.cipher.with((*Key)(r.held[:])), packet[:end], requestHead, nonce[:])
	if !ok {
		return ErrMalformed
	}
	r.Stamp, r.Note = readStamp(plain), readNote(plain[stampSize:])
	r.Command = plain[stampSize+noteSize:]
	return nil
}
