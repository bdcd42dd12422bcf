package engine

import (
	"math"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file is about running out of room, on disk or in memory. A node says so in every
// frame, and owners then refuse the operations that would add to what it holds. So an
// accept that has just been proposed is never refused, and deletes always get through.

// Memory bounds what a node's table uses. The zero value sets no bounds.
type Memory struct {
	// From Full on, the node's slots take no growth, and no slot is moved to it.
	Full int64
	// From Brim on, it also takes no growth from a catch-up or takeover, and is given no
	// slot to own. It then stays behind until there is room.
	Brim int64
	// Cache is Table.CacheBytes.
	Cache int64
}

// retryFullAfter is the rest between catch-ups of a member that has no room for them.
// They go on, because they also bring it the deletions.
const retryFullAfter = 5 * time.Second

// SetMemory sets the bounds. Loading knows none, so a node starts on whatever it has stored.
func (n *Node) SetMemory(m Memory) {
	if m == (Memory{}) {
		m = Memory{math.MaxInt64, math.MaxInt64, math.MaxInt64}
	}
	n.memory, n.table.CacheBytes = m, m.Cache
}

func (n *Node) memoryFull() bool { return n.table.Memory().Used >= n.memory.Full }
func (n *Node) atBrim() bool     { return n.table.Memory().Used >= n.memory.Brim }

// receiptShare lets receipts have the memory that values leave.
func (n *Node) receiptShare() int64 {
	values := max(n.table.Memory().Used-n.table.ReceiptBytes, 0)
	return register.Share(n.memory.Full-values, n.table.ReceiptBytes)
}

// noRoom returns the reason, if there is one, for which a slot must not grow.
//
// A disk can be filled by something else, so only a majority need have room there. The
// owner's own is not special: it is about to hand the slot over, and would store the same
// growth as a member. Memory is filled by data alone, and a member that fell ever further
// behind would be a copy lost for good, so every member that is heard must have room.
func (n *Node) noRoom(s *slot) op.Fault {
	if (n.diskFull || n.anyFull) && !s.header.majority(func(i int) bool { return n.hasDisk(s.header.members[i].peer) }) {
		return op.DiskFull
	}
	if n.memoryFull() {
		return op.MemoryFull
	}
	if n.anyFull {
		for _, m := range s.header.members {
			if m.peer.alive && m.peer.memoryFull {
				return op.MemoryFull
			}
		}
	}
	return 0
}

func (n *Node) hasDisk(p *peer) bool {
	if p == n.self {
		return !n.diskFull
	}
	return p.alive && p.flags&flagFull == 0
}

// overflows reports whether a state that was not proposed just now must be refused.
func (n *Node) overflows(s *slot, held table.Record, c *table.Change) bool {
	return n.atBrim() && c.Key[0] != headerSpace && s.registers.Grows(held, c)
}
