package register

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/regrid/regrid/internal/op"
)

// Bits count from the highest of the first byte, and are 0 beyond the value's end.

func bitAt(value []byte, offset int64) bool {
	return offset/8 < int64(len(value)) && value[offset/8]&(0x80>>(offset%8)) != 0
}

// setBit answers with the bit's old value.
func (r *Register) setBit(o *op.Op, reply []byte) []byte {
	if r.expiry.token != 0 {
		return op.AppendFault(reply, op.HeldLease)
	}
	at, mask := o.Number/8, byte(0x80)>>(o.Number%8)
	var cell [1]byte
	copy(cell[:], r.value[min(at, int64(len(r.value))):])
	was := cell[0]&mask != 0
	cell[0] &^= mask
	if o.Flags&op.BitOn != 0 {
		cell[0] |= mask
	}
	if _, fault := r.patch(&op.Op{Number: at, Value: cell[:]}); fault != 0 {
		return op.AppendFault(reply, fault)
	}
	return op.AppendBool(reply, was)
}

// bitSpan returns the bits that an operation's range covers.
func (r *Register) bitSpan(o *op.Op) (from, to int64) {
	unit := int64(8)
	if o.Flags&op.InBits != 0 {
		unit = 1
	}
	from, to = span(o.Min, o.Max, 8*int64(len(r.value))/unit)
	r.work += 2 * scanWork(int((to-from)*unit/8))
	return from * unit, to * unit
}

// wordAt returns the 64 bits at an offset, if it is a byte's first and they end in time.
func wordAt(value []byte, offset, to int64) (uint64, bool) {
	if offset%8 != 0 || offset+64 > to {
		return 0, false
	}
	return binary.BigEndian.Uint64(value[offset/8:]), true
}

func (r *Register) countBits(o *op.Op) (count int64) {
	if backwards(o.Min, o.Max) {
		return 0
	}
	for at, to := r.bitSpan(o); at < to; {
		if word, ok := wordAt(r.value, at, to); ok {
			count, at = count+int64(bits.OnesCount64(word)), at+64
			continue
		}
		if bitAt(r.value, at) {
			count++
		}
		at++
	}
	return count
}

// findBit follows BITPOS: with no end to the range, a 0 is found just past the value.
func (r *Register) findBit(o *op.Op) int64 {
	sought, without := o.Flags&op.BitOn != 0, uint64(math.MaxUint64)
	if sought {
		without = 0
	}
	from, to := r.bitSpan(o)
	for at := from; at < to; {
		if word, ok := wordAt(r.value, at, to); ok && word == without {
			at += 64
			continue
		}
		if bitAt(r.value, at) == sought {
			return at
		}
		at++
	}
	if !sought && (!r.present || from < to && o.Flags&op.HasMax == 0) {
		return to
	}
	return -1
}
