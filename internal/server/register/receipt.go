package register

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/op"
)

// ticks is a reading of a register's own clock, which runs only while its slot
// is served, so that an outage does not use up the retry window. It starts
// again from zero whenever the register has no receipts.
type ticks uint32

const (
	tick = 100 * time.Millisecond
	// windowMargin makes up for a stamp and a later reading each being rounded.
	windowMargin = 2 * tick
)

func (now ticks) since(then ticks) time.Duration { return time.Duration(now-then) * tick }

// receipt is the record of one operation, in its encoded form:
//
//	lane 8, id time 8, hash of the command 4, stamp 4, length 3, reply
type receipt []byte

const receiptFixed = 27

func appendReceipt(dst []byte, id op.ID, hash uint32, stamp ticks, reply []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, id.Lane)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(id.Time))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(hash)|uint64(stamp)<<32)
	dst = append(dst, byte(len(reply)), byte(len(reply)>>8), byte(len(reply)>>16))
	return append(dst, reply...)
}

// firstReceipt returns the receipt at the start of a list, or nil at its end.
func firstReceipt(list []byte) receipt {
	if len(list) < receiptFixed {
		return nil
	}
	size := receiptFixed + int(binary.LittleEndian.Uint32(list[23:])>>8)
	if size > len(list) {
		return nil
	}
	return list[:size]
}

// receiptList is receipts laid end to end, oldest first.
type receiptList []byte

// all yields each receipt with its offset.
func (list receiptList) all(yield func(int, receipt) bool) {
	for at := 0; ; {
		r := firstReceipt(list[at:])
		if r == nil || !yield(at, r) {
			return
		}
		at += len(r)
	}
}

func (list receiptList) count() (n int) {
	for range list.all {
		n++
	}
	return n
}

// find returns a lane's receipt, or nil.
func (list receiptList) find(lane uint64) receipt {
	for _, r := range list.all {
		if r.lane() == lane && !r.replaced() {
			return r
		}
	}
	return nil
}

func (r receipt) lane() uint64  { return binary.LittleEndian.Uint64(r) }
func (r receipt) time() int64   { return int64(binary.LittleEndian.Uint64(r[8:])) }
func (r receipt) hash() uint32  { return binary.LittleEndian.Uint32(r[16:]) }
func (r receipt) stamp() ticks  { return ticks(binary.LittleEndian.Uint32(r[20:])) }
func (r receipt) reply() []byte { return r[receiptFixed:] }

// replace marks a receipt of the working copy for Seal to leave out.
func (r receipt) replace()       { binary.LittleEndian.PutUint64(r[8:], 0) }
func (r receipt) replaced() bool { return r.time() == 0 }
