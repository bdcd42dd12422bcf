package register

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/wire"
)

// ticks counts the time for which a register's slot is served, so that an outage
// does not use up the retry window.
type ticks uint32

const (
	tick = 100 * time.Millisecond
	// windowMargin makes up for a stamp and a later reading each being rounded.
	windowMargin = 2 * tick
)

func (t ticks) duration() time.Duration { return time.Duration(t) * tick }

// ledger is what a head says of the register's receipts. Two rules hold:
//
//   - For each id that has run, its lane has a receipt at least as late, or the horizon
//     is at least as late, or it has Acks and the fence is. So no id runs twice.
//   - An id that has run, and whose lane has not moved on, has its receipt, or the
//     horizon is at least as late. So a refusal by the fence alone is definite.
type ledger struct {
	// horizon covers the receipts that were dropped for their age, and fence those
	// that were dropped for being acknowledged. There is a fence only beside receipts.
	horizon, fence int64
	// clock is what packs are stamped with. It starts again when there are none.
	clock ticks
	packs packSummary
	tail  tail
	// waited is how much older the tail's receipts are than it says.
	waited ticks
}

// tail is the newest receipts, which are part of the head. Each follows a varint
// with its age in ticks, and the youngest is first.
type tail []byte

// all yields the receipts that are not dropped.
func (t tail) all(yield func(age ticks, r receipt) bool) {
	for len(t) > 0 {
		age, size := binary.Uvarint(t)
		r := firstReceipt(t[max(size, 0):])
		if size <= 0 || r == nil || !r.dropped() && !yield(ticks(age), r) {
			return
		}
		t = t[size+len(r):]
	}
}

func (t tail) add(age ticks, r receipt) tail {
	return append(binary.AppendUvarint(t, uint64(age)), r...)
}

func (t tail) youngest() (ticks, receipt) {
	for age, r := range t.all {
		return age, r
	}
	return 0, nil
}

// find returns a lane's latest receipt, or nil.
func (t tail) find(lane uint64) (found receipt) {
	for _, r := range t.all {
		if r.lane() == lane {
			found = found.later(r)
		}
	}
	return found
}

func (l *ledger) empty() bool { return l.packs.count == 0 && len(l.tail) == 0 }

func (l *ledger) pass(served ticks) { l.clock, l.waited = l.clock+served, served }

func (l *ledger) age(stamp ticks) time.Duration { return (l.clock - stamp).duration() }

// untilTidy returns the served time until dropping receipts is worth a round of
// its own. That is a quarter of a window after a write could have dropped them,
// and for a mere tail only when all of it can go.
func (l *ledger) untilTidy(env *Env) time.Duration {
	if l.empty() {
		return Never
	}
	keep := env.Window + windowMargin
	if !env.ReceiptsFull {
		keep += env.Window / 4
	}
	if l.packs.count > 0 {
		return keep - l.age(l.packs.oldest)
	}
	age, _ := l.tail.youngest()
	return keep - (age + l.waited).duration()
}

func (l *ledger) flags() (flags byte) {
	if l.horizon != 0 {
		flags |= hasHorizon
	}
	if l.packs.count > 0 {
		flags |= hasPacks
	}
	if !l.empty() {
		flags |= hasReceipts
	}
	return flags
}

// origin is the time from which the encoded horizon and fence count back.
func (l *ledger) origin() int64 {
	if _, r := l.tail.youngest(); r != nil {
		return r.time()
	}
	return l.packs.latest
}

// append ends a head, since the tail has no length of its own.
func (l *ledger) append(dst []byte) []byte {
	if l.packs.count > 0 {
		dst = appendUvarints(dst, l.packs.count, l.packs.receipts, l.packs.bytes, int(l.packs.oldest), int(l.clock))
		dst = binary.LittleEndian.AppendUint64(dst, uint64(l.packs.latest))
	}
	origin := l.origin()
	if l.horizon != 0 {
		dst = binary.AppendVarint(dst, origin-l.horizon)
	}
	switch {
	case l.empty():
		return dst
	case l.fence <= l.horizon:
		dst = append(dst, noFence)
	default:
		dst = binary.AppendVarint(dst, (origin-l.fence)<<1|1)
	}
	return append(dst, l.tail...)
}

// noFence is even, and the encoding of any fence is odd.
const noFence = 0

func (l *ledger) read(r *wire.Reader, flags byte) {
	if flags&hasPacks != 0 {
		l.packs = packSummary{count: int(r.Uint32()), receipts: int(r.Uint32()), bytes: int(r.Uint32()), oldest: ticks(r.Uint32())}
		l.clock, l.packs.latest = ticks(r.Uint32()), int64(r.Uint64())
	}
	var toHorizon, toFence int64
	if flags&hasHorizon != 0 {
		toHorizon = r.Varint()
	}
	if flags&hasReceipts != 0 {
		toFence, l.tail = r.Varint(), r.Rest()
	}
	origin := l.origin()
	if flags&hasHorizon != 0 {
		l.horizon = origin - toHorizon
	}
	if toFence != noFence {
		l.fence = origin - toFence>>1
	}
}
