package execute

import (
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/register"
)

// This file is about running out of room, on disk or in memory. A node says so in every
// frame, and owners then refuse the operations that would add to what it holds. So an
// accept that has just been proposed is never refused, and deletes always get through.

// receiptShare lets receipts have the memory that values leave.
func (x *Executor) receiptShare() int64 {
	t := &x.Node.Table
	values := max(t.Memory().Used-t.ReceiptBytes, 0)
	return register.Share(x.MemoryLimit-values, t.ReceiptBytes)
}

// noRoom returns the reason, if there is one, for which a slot must not grow.
//
// A disk can be filled by something else, so only a majority need have room there. The
// owner's own is not special: it is about to hand the slot over, and would store the same
// growth as a member. Memory is filled by data alone, and a member that fell ever further
// behind would be a copy lost for good, so every member that is alive must have room.
func (x *Executor) noRoom(h *quorum.Header) op.Fault {
	hasDisk := func(m *quorum.Member) bool { return m.Peer.Alive && !x.Links.DiskFull(m.Peer) }
	lacksMemory := func(m quorum.Member) bool { return m.Peer.Alive && m.Peer.MemoryFull }
	switch anyFull := x.Links.AnyFull(); {
	case anyFull && !h.Majority(hasDisk):
		return op.DiskFull
	case x.Node.Table.Memory().Used >= x.MemoryLimit || anyFull && slices.ContainsFunc(h.Members, lacksMemory):
		return op.MemoryFull
	}
	return 0
}
