package datagram

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
)

const (
	replyNonceAt = 1 + nonceSize
	replyHead    = replyNonceAt + nonceSize
	// noticeSize is that of the reply to a ticket that does not open, which cannot be sealed.
	noticeSize = 1 + nonceSize
	// ReplyOverhead is the most that a reply has beside its body.
	ReplyOverhead = replyHead + 1 + stampSize + maxHintsSize + tagSize
)

// Status says what became of a request.
type Status uint8

const (
	// Answered means that the body is the command's reply in RESP2, which says what it would over TCP.
	Answered Status = iota
	// TooLong means that the command has had its reply, and so may have run, but that this needs a longer request.
	TooLong
	// NeedsTCP means that the command is of a kind that no datagram carries. It did not run.
	NeedsTCP
	// LoggedOut means that the ticket's password is no longer valid. The command did not run.
	LoggedOut
	// Restamp means that the request's stamp is not a recent one of this node's. Unless that was
	// the zero Stamp, this says nothing of another copy of the packet, which may have run, or may yet.
	Restamp
	// Probed answers a probe. The body is padding.
	Probed
	statuses

	// BadTicket is the status of a notice. Anyone who has seen the request could have sent that, so it proves nothing.
	BadTicket = statuses
)

// Reply is a node's answer to a request.
type Reply struct {
	Status Status
	// Stamp is the node's, as it sent the reply.
	Stamp Stamp
	Hints Hints
	// Body lies in the packet.
	Body []byte
	// Ordinary says that the body is an error that Valkey would give too.
	Ordinary bool
	// Needs is, with TooLong, the size of a request that has room for the reply. That may exceed MaxSize.
	Needs int
}

// AppendReply appends a packet of at most room bytes that has yet to be sealed. If the body does not fit, the status becomes TooLong.
// The room is the size of the request, which always holds a reply without a body.
func AppendReply(dst []byte, request *Nonce, r *Reply, room int) []byte {
	start := len(dst)
	dst = append(append(slices.Grow(dst, room), kindReply), request[:]...)
	dst = append(dst[:start+replyHead], byte(r.Status))
	dst = r.Hints.append(r.Stamp.append(dst))
	if r.Ordinary {
		dst[start+replyHead+1+stampSize] |= ordinaryFlag
	}
	switch left := room - (len(dst) - start) - tagSize; {
	case r.Status == Probed:
		dst = append(dst, make([]byte, left)...)
	case len(r.Body) <= left:
		dst = append(dst, r.Body...)
	default:
		dst[start+replyHead] = byte(TooLong)
		dst = binary.LittleEndian.AppendUint32(dst, uint32(ReplyOverhead+len(r.Body)))
	}
	return dst[:len(dst)+tagSize]
}

// Unsealed is a packet from AppendReply, and its key.
type Unsealed struct {
	Packet []byte
	Key    Key
}

// Sealer seals replies. The zero value is ready.
type Sealer struct {
	nonces []byte
	cipher anyKey
}

// Seal encrypts packets in place. Their nonces are drawn together, once all texts are fixed: a machine
// that is put back to a snapshot then repeats a nonce only with the same text.
func (s *Sealer) Seal(replies []Unsealed) {
	s.nonces = slices.Grow(s.nonces[:0], len(replies)*nonceSize)[:len(replies)*nonceSize]
	rand.Read(s.nonces)
	for i := range replies {
		packet := replies[i].Packet
		nonce := packet[replyNonceAt:replyHead]
		copy(nonce, s.nonces[i*nonceSize:])
		seal(s.cipher.with(&replies[i].Key), packet[:len(packet)-tagSize], replyHead, nonce)
	}
}

// AppendNotice appends the answer to a request whose ticket does not open.
func AppendNotice(dst []byte, request *Nonce) []byte {
	return append(append(dst, kindNotice), request[:]...)
}

// ReplyTo returns the nonce of the request that a packet claims to answer.
func ReplyTo(packet []byte) (request Nonce, ok bool) {
	if len(packet) < noticeSize || packet[0] != kindReply && packet[0] != kindNotice {
		return request, false
	}
	return Nonce(packet[1:]), true
}

// OpenReply decrypts a packet in place, and fills r in. It reports false for one that is no reply to a request with this ticket.
// The caller must have matched ReplyTo with an attempt that it still awaits.
func (t *Ticket) OpenReply(packet []byte, r *Reply) bool {
	if len(packet) == noticeSize && packet[0] == kindNotice {
		*r = Reply{Status: BadTicket}
		return true
	}
	if len(packet) < replyHead || packet[0] != kindReply {
		return false
	}
	plain, ok := open(t.toClient, packet, replyHead, packet[replyNonceAt:replyHead])
	return ok && r.parse(plain)
}

func (r *Reply) parse(plain []byte) bool {
	if len(plain) < 1+stampSize || Status(plain[0]) >= statuses {
		return false
	}
	r.Status, r.Stamp, r.Needs = Status(plain[0]), readStamp(plain[1:]), 0
	body, ok := r.Hints.parse(plain[1+stampSize:])
	r.Ordinary = ok && plain[1+stampSize]&ordinaryFlag != 0
	if r.Body = body; !ok || r.Status != TooLong {
		return ok
	}
	if len(body) != 4 {
		return false
	}
	r.Body, r.Needs = nil, int(binary.LittleEndian.Uint32(body))
	return true
}
