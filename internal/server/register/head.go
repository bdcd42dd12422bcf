package register

import (
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection/leaves"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/moment"
	"github.com/regrid/regrid/internal/server/table/spans"
	"github.com/regrid/regrid/internal/wire"
)

// head is the piece of a state that every change carries whole. Its encoding
// starts with flags, and holds only the fields that they name, since most of
// the millions of registers are idle and need no more than a version, a horizon
// and a few bytes of value. The fields come in this order:
//
//	flags, and any further flags
//	terms           epoch, reading and length, in microseconds
//	binding         the key of a lease, and its token
//	arrival         an import's series of pages, their type, when the latest came, and their root
//	exported token  the one that a restored lease had in its backup
//	counts          the ends of those that have expired, and the span of the present one
//	version
//	value           its bytes; a chain's size, edits and last part; or a collection's root
//	expiry          a lease's token, or the deadline in Unix milliseconds with any spread and shift
//	receipts        see ledger.go
type head struct {
	facts
	body
}

// facts are what a head has in common with a working copy, which reads and writes them where they lie.
type facts struct {
	// version keeps counting while the register is absent.
	version uint64
	present bool
	kind    op.Type
	// side is that of a collection's leaves. Any pages that have arrived are on the other.
	side    leaves.Side
	expiry  expiry
	binding *Binding
	arrival arrival
	// ended has the ends of the key's counts that are over. See period.go.
	ended spans.Set
}

// body is the rest of a head.
type body struct {
	// A value is inline or, if chain.size is not zero, in parts. A collection has its root inline.
	inline    []byte
	chain     chain
	pagesRoot []byte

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

// hasMore says that a varint of further flags follows, and then the terms that those name.
// A string without an expiry needs none.
const hasMore = hasInline | hasChain

// The further flags. A reader refuses those that it does not know. The first seven take one byte.
const (
	// moreValue has the place of hasInline and hasChain.
	moreValue = hasInline | hasChain
	// moreTerm says that the head has a term, in place of the time that it had left.
	moreTerm = 1 << 0
	// moreAbsolute says that the client gave the deadline, and not the term's length.
	moreAbsolute = 1 << 3
	// moreType is three bits for the value's op.Type.
	moreType, typeShift = 7 << typeShift, 4
	// moreDoubts says that a spread and a shift follow the deadline.
	moreDoubts = 1 << 7
	// morePrior says that a lease has a second term.
	morePrior = 1 << 8
	// moreBound says that a Binding follows the terms.
	moreBound = 1 << 9
	// morePages says that an arrival comes next, and moreExported that a lease's exported token does.
	morePages    = 1 << 10
	moreExported = 1 << 11
	// The next bit is the side. moreEnded says that the ends of expired counts come next, and moreSpan that a count's span does.
	sideShift = 12
	moreEnded = 1 << 13
	moreSpan  = 1 << 14

	moreKnown = 1<<15 - 1
)

// The first byte of a part. Packages leaves and table each have one more.
const (
	partOldPack = iota + 1
	partBase
	partSplice
	partPack
)

// IsPack reports whether a part holds receipts.
func IsPack(part []byte) bool { return asPack(part) != nil }

func (f *facts) expired() bool { return f.expiry.set && f.expiry.left <= 0 }

// idle reports whether an encoded head has a value, and nothing that time would change.
func idle(head []byte, env *Env) bool {
	if !HasValue(head) || Timed(head) || MayBeBound(head) {
		return false
	}
	return head[0]&hasReceipts == 0 || env.keepsTail(true, head[0]&hasPacks != 0)
}

// HasValue reports whether an encoded head has one, expired or not.
func HasValue(head []byte) bool {
	if len(head) > 1 && head[0]&hasMore == hasMore {
		return head[1]&moreValue != 0
	}
	return len(head) > 0 && head[0]&(hasInline|hasChain) != 0
}

// TypeOf returns that of an encoded head's value.
func TypeOf(head []byte) op.Type {
	if len(head) > 1 && head[0]&hasMore == hasMore {
		return op.Type(head[1] & moreType >> typeShift)
	}
	return op.String
}

// Timed reports whether an encoded head has a lease or an expiry.
func Timed(head []byte) bool { return len(head) > 0 && head[0]&(hasDeadline|hasLease) != 0 }

// MayBeLease is false if an encoded head surely has none.
func MayBeLease(head []byte) bool { return len(head) > 0 && head[0]&hasLease != 0 }

// Moments is a moment.Finder.
func Moments(head []byte) (latest, prior moment.Moment) {
	if len(head) == 0 || head[0]&hasMore != hasMore {
		return latest, prior
	}
	r := wire.NewReader(head[1:])
	current, earlier := readTerms(&r, r.Uvarint())
	if r.Err() != nil {
		return latest, prior
	}
	return current.from, earlier.from
}

func (f *facts) appendHead(dst []byte, b *body, l *ledger) []byte {
	var value byte
	if b.chain.size > 0 {
		value = hasChain
	} else if f.present {
		value = hasInline
	}
	e, flags := &f.expiry, isFormat3|l.flags()|value
	if e.set {
		flags |= e.flags()
	}
	switch more := value | byte(f.kind)<<typeShift; {
	case f.binding != nil || f.arrival.isSet() || f.storedSide() != 0 || e.exported != 0 || f.ended != "" || e.span != 0:
		dst = f.appendRare(append(dst, flags|hasMore), b, uint64(more))
	case e.term.isSet():
		dst = e.appendTerms(binary.AppendUvarint(append(dst, flags|hasMore), e.moreFlags()|uint64(more)))
	case f.kind != op.String:
		dst = append(dst, flags|hasMore, more)
	default:
		dst = append(dst, flags)
	}
	dst = binary.AppendUvarint(dst, f.version)
	switch value {
	case hasChain:
		dst = b.chain.last.Append(appendUvarints(dst, b.chain.size, b.chain.splices, b.chain.debt))
	case hasInline:
		dst = wire.AppendBytes(dst, b.inline)
	}
	if e.set {
		dst = e.append(dst)
	}
	return l.append(dst)
}

// appendRare adds the further flags and all that they name, for a head that has more than terms.
func (f *facts) appendRare(dst []byte, b *body, more uint64) []byte {
	start, e := len(dst), &f.expiry
	if e.term.isSet() {
		more, dst = more|e.moreFlags(), e.appendTerms(dst)
	}
	if f.binding != nil {
		more, dst = more|moreBound, f.binding.append(dst)
	}
	if f.arrival.isSet() {
		more, dst = more|morePages, f.arrival.append(dst, b.pagesRoot)
	}
	if e.exported != 0 {
		more, dst = more|moreExported, binary.AppendUvarint(dst, e.exported)
	}
	if f.ended != "" {
		more, dst = more|moreEnded, f.ended.Append(dst)
	}
	if e.span != 0 {
		more, dst = more|moreSpan, appendUvarints(dst, e.span)
	}
	var flags [binary.MaxVarintLen16]byte
	return slices.Insert(dst, start, binary.AppendUvarint(flags[:0], more|uint64(f.storedSide())<<sideShift)...)
}

// storedSide is zero if there are no leaves on either.
func (f *facts) storedSide() leaves.Side {
	if f.kind == op.String && !f.arrival.isSet() {
		return 0
	}
	return f.side
}

// readRare reads what follows the terms.
func (f *facts) readRare(r *wire.Reader, b *body, more uint64) {
	if f.side = leaves.Side(more >> sideShift & 1); more&moreBound != 0 {
		f.binding = readBinding(r)
	}
	if more&morePages != 0 {
		f.arrival, b.pagesRoot = readArrival(r)
	}
	if more&moreExported != 0 {
		f.expiry.exported = r.Uvarint()
	}
	if more&moreEnded != 0 {
		f.ended = spans.Read(r)
	}
	if more&moreSpan != 0 {
		f.expiry.span = int64(r.Uvarint())
	}
}

func (e *expiry) flags() byte {
	switch {
	case !e.term.isSet() && e.hasOldDoubts():
		return hasOldDoubts
	case e.token != 0:
		return hasLease
	}
	return hasDeadline
}

func (e *expiry) moreFlags() uint64 {
	more := uint64(moreTerm)
	if e.absolute {
		more |= moreAbsolute
	}
	if e.spread > 0 || e.shift > 0 {
		more |= moreDoubts
	}
	if e.prior.isSet() {
		more |= morePrior
	}
	return more
}

func (e *expiry) appendTerms(dst []byte) []byte {
	if dst = e.term.append(dst); e.prior.isSet() {
		return e.prior.append(dst)
	}
	return dst
}

func readTerms(r *wire.Reader, more uint64) (current, prior term) {
	if more&moreTerm != 0 {
		current = readTerm(r)
	}
	if more&morePrior != 0 {
		prior = readTerm(r)
	}
	return current, prior
}

// append adds what follows the value.
func (e *expiry) append(dst []byte) []byte {
	switch {
	case !e.term.isSet():
		return e.appendOld(dst)
	case e.token != 0:
		return binary.AppendUvarint(dst, e.token)
	case e.moreFlags()&moreDoubts != 0:
		return appendUvarints(dst, e.deadline, e.spread, e.shift)
	}
	return appendUvarints(dst, e.deadline)
}

func (e *expiry) read(r *wire.Reader, flags byte, more uint64) {
	e.set, e.absolute = true, more&moreAbsolute != 0
	switch {
	case !e.term.isSet():
		e.readOld(r, flags)
	case flags&hasLease != 0:
		e.token = r.Uvarint()
	case more&moreDoubts != 0:
		e.deadline, e.spread, e.shift = int64(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())
	default:
		e.deadline = int64(r.Uvarint())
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
func (h *head) read(s *Stored, env *Env) bool { return h.readHead(&h.body, s, env) }

func (f *facts) readHead(b *body, s *Stored, env *Env) bool {
	if len(s.Head) == 0 {
		f.version = env.BaseVersion // BaseHorizon holds for every register, so a copy would only take room.
		return true
	}
	if !f.readStored(b, s.Head) {
		return false
	}
	if f.expiry.set {
		f.expiry.age(s, env)
	}
	if f.kind == op.Channel { // No client has given it an end, so it goes by the later of two, and is never overdue.
		f.expiry.soonest = f.expiry.left
	}
	return true
}

// readStored is read for a head that is not empty, with its clocks as they were sealed.
func (f *facts) readStored(b *body, encoded []byte) bool {
	flags, r := encoded[0], wire.NewReader(encoded[1:])
	value, more := flags&moreValue, uint64(0)
	if value == hasMore {
		if more, f.kind = r.Uvarint(), TypeOf(encoded); more&^moreKnown != 0 || !f.kind.Known() {
			r.Fail()
		}
		f.expiry.term, f.expiry.prior = readTerms(&r, more)
		if value = byte(more & moreValue); more >= moreBound {
			f.readRare(&r, b, more)
		}
	}
	f.version = r.Uvarint()
	if flags&(hasHorizon|isFormat3) == hasHorizon {
		b.oldHorizon = int64(r.Uint64())
	}
	if value&hasChain != 0 {
		f.present = true
		b.chain = chain{int(r.Below(op.MaxValue + 1)), int(r.Below(maxSplices + 1)), int(r.Uint32()), table.ReadBallot(&r)}
	} else if value&hasInline != 0 {
		f.present, b.inline = true, r.Bytes()
	}
	if flags&(hasDeadline|hasLease) != 0 {
		f.expiry.read(&r, flags, more)
	}
	b.flags, b.rest = flags, r.Rest()
	if r.Err() != nil {
		*f, *b = facts{}, body{}
		return false
	}
	return true
}
