package execute

import (
	"sync/atomic"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/forward"
)

// This file has a costly operation reserve its largest result before it runs. Shards run side by side, and hear of each
// other's use only between steps. So on a node with little memory, each could fill the whole window at the same time.

// Reservations counts the bytes that all of a node's shards have under way. The zero value is empty.
type Reservations struct {
	bytes atomic.Int64
	// long is set while one of them runs a long script.
	long atomic.Bool
}

// reserved is one shard's part. Made is what this batch's operations have written or read, and told what Reservations has.
type reserved struct{ made, told int }

// mustReserve is false if the window has room for a largest value in every shard.
func (x *Executor) mustReserve() bool { return x.Window <= x.Limits.Shards*op.MaxValue }

// lacksMemory reports whether the window is full, given what was known to be waiting as the step began.
func (x *Executor) lacksMemory(waiting int) bool {
	if x.mustReserve() {
		waiting = int(x.Reservations.bytes.Load()) - x.reserved.told + max(x.rounds.waitingBytes, x.reserved.made)
	}
	return waiting >= x.Window
}

func (x *Executor) applyReserved(t *tenure, o *forward.Operation) {
	made := max(x.reserved.made, x.rounds.waitingBytes)
	x.settle(made + op.MaxValue)
	reg := &x.open(t, o.Key, o.Hash).register
	rewritten, waiting := reg.Rewritten(), x.rounds.waitingBytes
	x.apply(t, o)
	x.settle(made + max(x.rounds.waitingBytes-waiting, reg.Rewritten()-rewritten, 0)) // A working copy takes memory even if nothing grows.
}

// settle tells the other shards what this one has under way.
func (x *Executor) settle(made int) {
	now := 0
	if x.mustReserve() {
		now = max(x.rounds.waitingBytes, made)
	}
	if now != x.reserved.told {
		x.Reservations.bytes.Add(int64(now - x.reserved.told))
	}
	x.reserved = reserved{made, now}
}
