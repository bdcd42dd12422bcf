package memory

import (
	"github.com/regrid/regrid/internal/server/scratch"
	"github.com/regrid/regrid/internal/server/table"
)

// Shares is a budget, shared out.
type Shares struct {
	// Queue is the limit of each of the core's queues, and Clients that of the requests
	// and unread replies of all clients.
	Queue, Clients int64
	// Cache is for large values that have been put together from their edits.
	Cache int64
	// Scratch is the largest buffer that is kept for another use. Larger ones go back to the pool, which holds Pool at most.
	Scratch, Pool int64
	// Full is the size of values and receipts from which writes that add to them are
	// refused. Brim is that from which the node takes no more from other nodes either.
	Full, Brim int64
}

const (
	// program is for the executable, and base for Go's runtime and the bookkeeping of 16,384 slots.
	program = 16 << 20
	base    = 40 << 20
	// baseConnections is the part of base that is for connections. More take the room of data.
	baseConnections = 4 << 20
	// Base allows for leastCores, and more need a budget of perCore each.
	leastCores, perCore = 4, 64 << 20
	// leastState leaves a limit, which zero would not be.
	leastState = 1 << 20
	// A queue holds at least a few of the largest values. With more than maxQueue in it,
	// requests would miss their deadlines anyway.
	minQueue, maxQueue = 4 << 20, 128 << 20
	// The core's queues are deferred and waiting operations, and two commits. Its pending
	// requests are the clients'.
	coreQueues, clientQueues = 4, 4
)

// Shares shares the budget out.
func (b Budget) Shares() Shares {
	total := int64(b.Size)
	s := Shares{Queue: min(max(total/32, minQueue), maxQueue), Cache: total / 32, Scratch: min(total/4096, scratch.Most)}
	s.Clients, s.Pool = clientQueues*s.Queue, 2*s.Queue
	state := min(max(total-program-s.besideTable()-b.beyondBase()-b.Excess, leastState), table.Capacity)
	// Between compactions, the table may hold a quarter more than it uses.
	s.Brim = state / 5 * 4
	s.Full = s.Brim / 8 * 7
	return s
}

// Cores returns how many the budget has room for. Each takes a few MiB of buffers and half-empty spans.
func (b Budget) Cores() int { return int(max(b.Size/perCore, leastCores)) }

// ConnectionLimit returns what connections may take beside so much data, whatever they take now. They leave the data a quarter
// of its room, and keep it below Brim. They may take it past Full and its ceiling, so that a full node still lets clients in.
func (b Budget) ConnectionLimit(used int64) int64 {
	room := int64(b.Size) - program - b.Shares().besideTable() - b.Excess
	needed := used / 63 * 80 // Brim is four fifths of the room.
	return baseConnections + max(room-max(needed, room/4), 0)
}

func (b Budget) beyondBase() int64 { return max(b.Connections-baseConnections, 0) }

func (s Shares) besideTable() int64 { return base + coreQueues*s.Queue + s.Clients + s.Cache }
