package memory

import "github.com/regrid/regrid/internal/server/table"

// Shares is a budget, shared out.
type Shares struct {
	// Queue is the limit of each of the core's queues, and Clients that of the requests
	// and unread replies of all clients.
	Queue, Clients int64
	// Cache is for large values that have been put together from their edits.
	Cache int64
	// Full is the size of values and receipts from which writes that add to them are
	// refused. Brim is that from which the node takes no more from other nodes either.
	Full, Brim int64
}

const (
	// base is for the program, Go's runtime and the bookkeeping of 16,384 slots.
	base = 40 << 20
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
	s := Shares{Queue: min(max(total/32, minQueue), maxQueue), Cache: total / 32}
	s.Clients = clientQueues * s.Queue
	state := min(total-base-coreQueues*s.Queue-s.Clients-s.Cache, table.Capacity)
	// Between compactions, the table may hold a quarter more than it uses.
	s.Brim = state / 5 * 4
	s.Full = s.Brim / 8 * 7
	return s
}

// Heap returns the limit for Go's runtime beside a table. That is what the table's
// mappings leave of the budget, but never so little that the collector would run all
// the time, as it would after a start with more data than the budget is meant for.
func (b Budget) Heap(t table.Memory) int64 {
	s := b.Shares()
	return max(int64(b.Size)-t.Mapped, base+coreQueues*s.Queue+s.Clients+s.Cache+(t.Held-t.Mapped)*5/4)
}
