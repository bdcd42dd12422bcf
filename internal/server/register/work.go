package register

import (
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
)

// This file estimates the processor time of operations, so that an owner can keep its
// steps short, and so that a transaction or a script can be stopped. The figures need only be
// of the right order.

const (
	commandWork = 250 * time.Nanosecond
	// CostlyBytes is the size from which an operation or a value takes some microseconds.
	CostlyBytes = 8 << 10
)

func copyWork(bytes int) time.Duration { return time.Duration(bytes / 2) }

// scanWork is for a pass over bytes that are in memory already.
func scanWork(bytes int) time.Duration { return time.Duration(bytes / 16) }

// floatWork is for an addition of floats that reads and writes so many digits.
func floatWork(digits int) time.Duration { return 3000 + digitWork(digits) }

func digitWork(digits int) time.Duration { return time.Duration(32 * digits) }

// Costly reports whether the operation may take many times as long as most do.
func (r *Register) Costly(encoded []byte) bool {
	var o op.Op
	return !r.Small(encoded) ||
		o.Decode(encoded) && (OpenEnded(o.Code) ||
			o.Code == op.Patch && o.Number >= CostlyBytes || o.Code == op.SetBit && o.Number/8 >= CostlyBytes || r.kind != op.String && r.mayRange(&o))
}

// Small reports whether both the operation and the value are so.
func (r *Register) Small(encoded []byte) bool {
	return max(len(encoded), len(r.value), r.chain.size) < CostlyBytes
}

// OpenEnded reports whether only running such an operation shows how much it does.
func OpenEnded(code op.Code) bool { return code == op.Eval || code == op.Multi || code == op.Joint }

// mayRange reports whether an operation may go through much of a large collection.
func (r *Register) mayRange(o *op.Op) bool {
	if o.Code == op.Publish {
		return false
	}
	c := collection.CommandOf(o)
	return max(int(r.collected), collection.SizeOf(r.root)) >= CostlyBytes && (c == nil || c.Traits&collection.Ranges != 0)
}

// Rewritten returns the largest size that the value has been given since the register was opened, as of TakeWork.
func (r *Register) Rewritten() int { return r.counted }

// TakeWork returns the work of the last Apply, whose operation and reply had size bytes.
func (r *Register) TakeWork(size int) time.Duration {
	if r.members != nil {
		r.assembly += r.members.TakeIndexing()
	}
	work := commandWork + r.work + r.assembly + copyWork(size)
	r.work, r.assembly = 0, 0
	if r.rewrote && len(r.value) > r.counted {
		// Seal compares a new value with the old one, and may send and store all of it.
		work, r.counted = work+2*copyWork(len(r.value)-r.counted), len(r.value)
	}
	return work
}

// uncharged does what the node needs for its own sake. That work counts toward its step, and toward no command's budget.
func (r *Register) uncharged(do func()) {
	earlier := r.work
	do()
	r.assembly, r.work = r.assembly+r.work-earlier, earlier
}
