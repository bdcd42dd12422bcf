package register

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// head is the piece of a state that every change carries whole. Its encoding
// starts with flags, and holds only the fields that they name, since most of
// the millions of registers are idle and need no more than a version, a horizon
// and a few bytes of value.
type head struct {
	version uint64
	present bool
	expiry  expiry
	// A value is inline or, if chain.size is not zero, in parts.
	inline []byte
	chain  chain

	// The encoding ends with the ledger, of which these are what read has passed over.
	flags      byte
	oldHorizon int64
	rest       []byte
}

const (
	hasHorizon = 1 << iota
	hasInline
	hasChain
	hasDeadline
	hasLease
	hasReceipts
	hasPacks
	// isFormat3 is unset in the heads of formats 1 and 2; see oldformat.go.
	isFormat3
)

// hasDoubts is an expiry or a lease whose countdown is unsure, or a deadline with a spread or a shift, since release.V5.
const hasDoubts = hasDeadline | hasLease

// The first byte of a part.
const (
	partOldPack = iota + 1
	partBase
	partSplice
	partPack
)

func (h *head) expired() bool { return h.expiry.set && h.expiry.left <= 0 }

// idle reports whether an encoded head has a value, and nothing that time would change.
func idle(head []byte) bool {
	return HasValue(head) && head[0]&(hasDeadline|hasLease|hasReceipts) == 0
}

// HasValue reports whether an encoded head has one, expired or not.
func HasValue(head []byte) bool { return len(head) > 0 && head[0]&(hasInline|hasChain) != 0 }

// Timed reports whether an encoded head has a lease or an expiry.
func Timed(head []byte) bool { return len(head) > 0 && head[0]&(hasDeadline|hasLease) != 0 }

func (h *head) append(dst []byte, l *ledger) []byte {
	flags := isFormat3 | l.flags()
	start := len(dst)
	dst = binary.AppendUvarint(append(dst, 0), h.version)
	if h.chain.size > 0 {
		flags |= hasChain
		dst = h.chain.last.Append(appendUvarints(dst, h.chain.size, h.chain.splices, h.chain.debt))
	} else if h.present {
		flags |= hasInline
		dst = wire.AppendBytes(dst, h.inline)
	}
	switch e := &h.expiry; {
	case e.unsure || e.spread > 0 || e.shift > 0:
		flags |= hasDoubts
		dst = e.appendWithDoubts(dst)
	case e.token != 0:
		flags |= hasLease
		dst = appendUvarints(dst, e.left, int64(e.token))
	case e.set:
		flags |= hasDeadline
		dst = appendUvarints(dst, e.left, e.deadline)
	}
	dst[start] = flags
	return l.append(dst)
}

func (e *expiry) appendWithDoubts(dst []byte) []byte {
	dst = appendUvarints(dst, e.left, int64(e.token), e.deadline, e.spread, e.shift)
	if dst = wire.AppendBool(dst, e.unsure); e.unsure {
		return e.since.Append(dst)
	}
	return dst
}

func (e *expiry) readWithDoubts(r *wire.Reader) {
	*e = expiry{set: true, left: int64(r.Uvarint()), token: r.Uvarint(), deadline: int64(r.Uvarint()), spread: int64(r.Uvarint()), shift: int64(r.Uvarint())}
	if e.unsure = r.Bool(); e.unsure {
		e.since = table.ReadBallot(r)
	}
}

func appendUvarints[T int | int64](dst []byte, numbers ...T) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

// read decodes a stored head into a zero h, and brings its clocks up to the
// present. It leaves h zero and returns false if the head is malformed.
func (h *head) read(s *Stored, env *Env) bool {
	if len(s.Head) == 0 {
		h.version = env.BaseVersion // BaseHorizon holds for every register, so a copy would only take room.
		return true
	}
	if !h.readStored(s.Head) {
		return false
	}
	if h.expiry.set {
		h.expiry.age(s, env)
	}
	return true
}

// readStored is read for a head that is not empty, with its clocks as they were sealed.
func (h *head) readStored(encoded []byte) bool {
	flags, r := encoded[0], wire.NewReader(encoded[1:])
	h.version = r.Uvarint()
	if flags&(hasHorizon|isFormat3) == hasHorizon {
		h.oldHorizon = int64(r.Uint64())
	}
	if flags&hasChain != 0 {
		h.present = true
		h.chain = chain{int(r.Below(op.MaxValue + 1)), int(r.Below(maxSplices + 1)), int(r.Uint32()), table.ReadBallot(&r)}
	} else if flags&hasInline != 0 {
		h.present, h.inline = true, r.Bytes()
	}
	switch flags & hasDoubts {
	case hasLease:
		h.expiry = expiry{set: true, left: int64(r.Uvarint()), token: r.Uvarint()}
	case hasDeadline:
		h.expiry = expiry{set: true, left: int64(r.Uvarint()), deadline: int64(r.Uvarint())}
	case hasDoubts:
		h.expiry.readWithDoubts(&r)
	}
	h.flags, h.rest = flags, r.Rest()
	if r.Err() != nil {
		*h = head{}
		return false
	}
	return true
}
