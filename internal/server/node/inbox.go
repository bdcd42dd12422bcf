package node

import (
	"sync"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

const (
	// The inbox holds about a tenth of a second of work. A request beyond that
	// is better refused at once than answered late.
	maxInboxRequests = 1 << 16
	maxInboxBytes    = 128 << 20

	// A batch takes a few milliseconds at most, so that heartbeats, peers' frames
	// and finished commits never wait long behind clients.
	maxBatchRequests = 2048
	maxBatchBytes    = 4 << 20
)

type arrival struct {
	request *engine.Request
	at      time.Duration
}

// inbox is the queue of clients' requests. It is safe for concurrent use.
type inbox struct {
	mu sync.Mutex
	// waiting[next:] is the queue, and bytes the size of its operations.
	waiting     []arrival
	next, bytes int
	closed      bool
}

// put queues requests in order, and returns the tail that it refused, with
// their status set. A request's Queued says how long it has waited already.
func (in *inbox) put(requests []*engine.Request, now time.Duration) (refused []*engine.Request) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed {
		return refuse(requests, engine.Unavailable)
	}
	for i, r := range requests {
		if len(in.waiting)-in.next >= maxInboxRequests || in.bytes >= maxInboxBytes {
			return refuse(requests[i:], engine.Overloaded)
		}
		in.waiting = append(in.waiting, arrival{r, now - r.Queued})
		in.bytes += len(r.Op)
	}
	return nil
}

func refuse(requests []*engine.Request, status engine.Status) []*engine.Request {
	for _, r := range requests {
		r.Status, r.Reply = status, r.Reply[:0]
	}
	return requests
}

// take appends the next batch to dst, and reports whether any requests remain.
func (in *inbox) take(dst []arrival) (batch []arrival, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	queue := in.waiting[in.next:]
	count, size := 0, 0
	for ; count < min(len(queue), maxBatchRequests) && size < maxBatchBytes; count++ {
		size += len(queue[count].request.Op)
	}
	dst = append(dst, queue[:count]...)
	in.next, in.bytes = in.next+count, in.bytes-size
	// Moving the rest down only once half is spent keeps the cost of a request constant.
	if 2*in.next >= len(in.waiting) {
		rest := copy(in.waiting, in.waiting[in.next:])
		clear(in.waiting[rest:])
		in.waiting, in.next = in.waiting[:rest], 0
	}
	return dst, count < len(queue)
}

// close refuses all later requests, and returns those that were waiting, refused too.
func (in *inbox) close() []*engine.Request {
	in.mu.Lock()
	defer in.mu.Unlock()
	var left []*engine.Request
	for _, a := range in.waiting[in.next:] {
		left = append(left, a.request)
	}
	in.waiting, in.next, in.bytes, in.closed = nil, 0, 0, true
	return refuse(left, engine.Unavailable)
}

func (in *inbox) len() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.waiting) - in.next
}
