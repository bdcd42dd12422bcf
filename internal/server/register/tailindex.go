package register

import (
	"math/bits"
	"slices"
)

// tailIndex finds lanes in the tail of the working copy, which in a busy round
// grows by thousands of receipts. A short tail is simply scanned.
type tailIndex struct {
	// slots is an open-addressed table of offsets into the tail, plus one.
	slots []uint32
	used  int
}

const scannedTail = 2 * maxTail

// spread mixes a lane's bits into the top ones, which tables use.
func spread(lane uint64) uint64 { return lane * 0x9e3779b97f4a7c15 }

func (x *tailIndex) reset() { x.slots, x.used = x.slots[:0], 0 }

func (x *tailIndex) find(tail receiptList, lane uint64) receipt {
	if len(x.slots) == 0 {
		return tail.find(lane)
	}
	if at := *x.slot(tail, lane); at != 0 {
		return firstReceipt(tail[at-1:])
	}
	return nil
}

// slot returns the place where a lane is, or would go.
func (x *tailIndex) slot(tail receiptList, lane uint64) *uint32 {
	mask := uint64(len(x.slots) - 1)
	for i := spread(lane) >> bits.LeadingZeros64(mask); ; i = (i + 1) & mask {
		if at := x.slots[i]; at == 0 || receipt(tail[at-1:]).lane() == lane {
			return &x.slots[i]
		}
	}
}

// add indexes the tail's last receipt, which is at the given offset.
func (x *tailIndex) add(tail receiptList, at int) {
	switch {
	case len(tail) <= scannedTail:
	case 2*x.used < len(x.slots):
		x.put(tail, at)
	default:
		size := 8 << bits.Len(uint(tail.count()))
		x.slots, x.used = slices.Grow(x.slots[:0], size)[:size], 0
		clear(x.slots)
		for at := range tail.all {
			x.put(tail, at)
		}
	}
}

func (x *tailIndex) put(tail receiptList, at int) {
	*x.slot(tail, receipt(tail[at:]).lane()) = uint32(at + 1)
	x.used++
}
