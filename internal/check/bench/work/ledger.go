package work

import (
	"errors"
	"sync/atomic"
	"time"
	"unsafe"
)

// cell is what all workers together know of one register, in one cache line.
type cell struct {
	busy atomic.Uint32
	// version is the highest that any reply has shown.
	version uint64
	// value is a counter's number at that version, or a lease's holder.
	value int64
	// acked counts the writes known to have applied, and issued those that may have.
	issued, acked int64
	// sum adds up a hash of the number that each acknowledged add returned.
	sum uint64
	// written is the highest version of an acknowledged write; for a lease, of a grant.
	written uint64
	// until is when a lease ends by its holder's stopwatch, or 0 once it is given up.
	until time.Duration
}

// lock spins, since the holder may be another process and holds it for
// nanoseconds. After patience tries the holder must have lost its core.
func (c *cell) lock() {
	const patience = 20_000
	for tries := 0; c.busy.Load() != 0 || !c.busy.CompareAndSwap(0, 1); tries++ {
		if tries > patience {
			time.Sleep(time.Microsecond)
		}
	}
}

func (c *cell) unlock() { c.busy.Store(0) }

// A fact is one word: a tag for (register, version), a digest of the value at
// that version, and whether a write has claimed the version.
const (
	factCount   = 1 << 22
	factBytes   = factCount * 8
	factClaimed = 1
	factValue   = 0xffff << 1
	factTag     = ^uint64(factValue | factClaimed)
)

var (
	errTwoValues = errors.New("one version has two values")
	errTwoWrites = errors.New("two applied writes have one version")
)

// Ledger is the state of the checks. It lives in memory that all of a
// generator's processes share, so a reply to any worker binds every operation
// that another starts later.
type Ledger struct {
	cells []cell
	// facts remembers the last few million versions seen. A newer fact simply
	// overwrites an older one, which can hide a fault but never invent one.
	facts []atomic.Uint64
}

// LedgerSize returns the bytes that the plan's Ledger needs.
func (p *Plan) LedgerSize() int { return factBytes + p.Total*int(unsafe.Sizeof(cell{})) }

// NewLedger views memory, which is aligned, LedgerSize long and at first zero.
func (p *Plan) NewLedger(memory []byte) Ledger {
	memory = memory[:p.LedgerSize()]
	return Ledger{
		facts: unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&memory[0])), factCount),
		cells: unsafe.Slice((*cell)(unsafe.Pointer(&memory[factBytes])), p.Total),
	}
}

func factPlace(register int, version uint64) uint64 { return mix(uint64(register)+1) + version }

// note records that a register held value at version, and whether the reply
// that says so is that of the write which made it. The cell must be locked.
func (l Ledger) note(register int, version uint64, value int64, claim bool) error {
	place := factPlace(register, version)
	slot := &l.facts[place%factCount]
	fact := mix(place)&factTag | mix(uint64(value))&factValue
	if claim {
		fact |= factClaimed
	}
	old := slot.Load()
	if old&factTag == fact&factTag {
		switch {
		case old&fact&factClaimed != 0:
			return errTwoWrites
		case old&factValue != fact&factValue:
			return errTwoValues
		case !claim:
			return nil
		}
	}
	slot.Store(fact)
	return nil
}

// mix scatters the bits of a number.
func mix(x uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	x *= odd
	x = (x ^ x>>32) * odd
	return x ^ x>>29
}
