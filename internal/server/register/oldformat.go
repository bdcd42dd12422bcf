package register

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file reads what earlier formats stored in another way; see release.Formats.

// The receipts of formats 1 and 2 are longer. A head is converted by its next
// change, and a pack lasts no longer than the retry window. A receipt there is
//
//	lane 8, id time 8, hash of the command 4, clock reading 4, length 3, reply
const oldReceiptFixed = 27

// oldReceipts yields each receipt of a list in today's encoding, with the clock reading at which it was made.
type oldReceipts []byte

func (list oldReceipts) all(yield func(madeAt ticks, r receipt) bool) {
	for len(list) >= oldReceiptFixed {
		size := oldReceiptFixed + int(binary.LittleEndian.Uint32(list[23:])>>8)
		if size > len(list) {
			return
		}
		id := &op.ID{Lane: binary.LittleEndian.Uint64(list), Time: int64(binary.LittleEndian.Uint64(list[8:]))}
		r := appendReceipt(make([]byte, 0, size), id, binary.LittleEndian.Uint32(list[16:]), list[oldReceiptFixed:size])
		if !yield(ticks(binary.LittleEndian.Uint32(list[20:])), r) {
			return
		}
		list = list[size:]
	}
}

func convertOldPack(list []byte) receiptList {
	converted := make(receiptList, 0, len(list))
	for _, r := range oldReceipts(list).all {
		converted = append(converted, r...)
	}
	return converted
}

// readOld reads the end of a head, whose horizon came earlier and whose tail has
// the oldest receipt first.
func (l *ledger) readOld(r *wire.Reader, flags byte) {
	if flags&hasPacks != 0 {
		l.packs = packSummary{int(r.Uint32()), int(r.Uint32()), int(r.Uint32()), ticks(r.Uint32()), int64(r.Uint64())}
	}
	if flags&hasReceipts == 0 {
		return
	}
	sealed := ticks(r.Uint32())
	l.clock = sealed + l.waited
	for madeAt, converted := range oldReceipts(r.Rest()).all {
		l.tail = slices.Concat(tail(nil).add(sealed-madeAt, converted), l.tail)
	}
}

// An expiry of a format before 6 has no term. Its head holds the time that was left when it was sealed, and the
// owner subtracts the head's age, as far as it knows that itself. It gets a term once there is room, and for an
// expiry once that age is sure.
// Until then a change keeps the old form, and says in it whether the countdown may have missed an outage.

// oldDoubt says that the time left may have missed an outage, at the state whose first ballot is since.
type oldDoubt struct {
	unsure bool
	since  table.Ballot
}

// hasOldDoubts is an expiry or a lease whose countdown is unsure, or a deadline with a spread or a shift, in format 5.
const hasOldDoubts = hasDeadline | hasLease

func (e *expiry) hasOldDoubts() bool { return e.unsure || e.spread > 0 || e.shift > 0 }

func (e *expiry) appendOld(dst []byte) []byte {
	switch e.flags() {
	case hasLease:
		return appendUvarints(dst, e.left, int64(e.token))
	case hasDeadline:
		return appendUvarints(dst, e.left, e.deadline)
	}
	dst = appendUvarints(dst, e.left, int64(e.token), e.deadline, e.spread, e.shift)
	if dst = wire.AppendBool(dst, e.unsure); e.unsure {
		return e.since.Append(dst)
	}
	return dst
}

func (e *expiry) readOld(r *wire.Reader, flags byte) {
	e.left = int64(r.Uvarint())
	switch flags & hasOldDoubts {
	case hasLease:
		e.token = r.Uvarint()
	case hasDeadline:
		e.deadline = int64(r.Uvarint())
	default:
		e.token, e.deadline, e.spread, e.shift = r.Uvarint(), int64(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())
		if e.unsure = r.Bool(); e.unsure {
			e.since = table.ReadBallot(r)
		}
	}
}

// ageOld also makes a term of what is left, once nobody could know that better. A term takes more room.
func (e *expiry) ageOld(s *Stored, env *Env) {
	e.left -= s.Age.Microseconds()
	switch {
	case e.token != 0: // A lease has only its countdown, so there is nothing to weigh that against.
		e.unsure = false
	case e.unsure || s.AgeLost:
		e.weighOld(s, env)
	case !env.ClocksDisagree():
		e.redate(env)
	}
	if !e.unsure {
		if e.outdated = true; !env.nodeFull() {
			e.begin(env)
		}
	}
}

// weighOld takes a countdown that may have missed an outage, and compares it with the time of day.
func (e *expiry) weighOld(s *Stored, env *Env) {
	if !e.unsure {
		e.unsure, e.since = true, s.FirstBallot
	}
	// No member can tell if such a head has missed a step of the clocks. So it keeps both ends.
	soonest, _ := e.byTimeOfDay(env)
	e.disputed, e.soonest = e.left > soonest, soonest
}

// Restate returns a head with such an expiry as a write would leave it now, but with a term even if there is no room.
func Restate(s Stored, env Env) []byte {
	var h head
	var l ledger
	if env.NoRoom = 0; !h.read(&s, &env) || !l.read(&h.body, 0) {
		return s.Head
	}
	l.findOrigin() // Formats 1 and 2 had none.
	return h.appendHead(nil, &h.body, &l)
}

// hashesBytes reports whether a receipt from before format 7 is of a command. It has the hash of the command's bytes,
// which differed with the rights of its user.
func (r receipt) hashesBytes(encoded []byte) bool {
	if r.hash() == uint32(xxh3.Hash(encoded)) {
		return true
	}
	earlier := slices.Clone(encoded)
	op.Unrestrain(earlier)
	if r.hash() == uint32(xxh3.Hash(earlier)) {
		return true
	}
	op.SetConfined(earlier, true)
	return r.hash() == uint32(xxh3.Hash(earlier))
}

// partial reports whether the value is the first pages of a collection, which format 6 restored in place.
// To a restore, and to a dump in pages, it is absent.
func (r *Register) partial() bool { return r.kind != op.String && r.members.Partial() }
