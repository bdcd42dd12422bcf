package poll

import (
	"sync"
	"sync/atomic"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/prefetch"
)

// A priority is one of a Poller's queues. Work that is under way comes before new work,
// except in Worker.serveInput.
type priority int

const (
	urgent     priority = iota // sockets from AddUrgent, whatever they need
	scheduled                  // those that their owners have scheduled
	reported                   // those that the kernel has reported
	background                 // those that have been nudged
	priorities
)

// prioritySet is some of the queues.
type prioritySet uint8

const (
	links      prioritySet = 1 << urgent
	replies    prioritySet = 1 << scheduled
	inputs                 = links | 1<<reported
	outputs                = links | replies
	foreground             = inputs | outputs
)

// flag is the bit of Socket.news that says that the socket waits in this queue.
func (p priority) flag() uint32 { return 1 << (16 + p) }

// allEvents is the other bits.
const allEvents = 1<<16 - 1

// queues holds the sockets that need a worker.
type queues [priorities]queue

// queue is those of one priority. With thousands of them each is a cache miss, so none is
// touched under the lock.
type queue struct {
	_ [64]byte // The driver and the helpers use different queues, on different cores.

	length  atomic.Int32
	mu      sync.Mutex
	sockets fifo.Queue[*Socket]

	_ [64]byte
}

// arrivals gathers sockets for the queues, so that a batch of them takes the lock once.
type arrivals struct {
	queues  *queues
	count   int
	entries [64]struct {
		socket *Socket
		queue  priority
	}
}

// add adds to a socket's news, and has it queued unless it is waiting there already.
func (a *arrivals) add(s *Socket, news events) {
	queue := reported
	if s.urgent {
		queue = urgent
	} else if news&asked != 0 {
		queue = scheduled
	} else if news&nudged != 0 {
		queue = background
	}
	if s.news.Or(uint32(news)|queue.flag())&queue.flag() != 0 {
		return
	}
	entry := &a.entries[a.count]
	entry.socket, entry.queue = s, queue
	a.count++
	if a.count == len(a.entries) {
		a.flush()
	}
}

func (a *arrivals) flush() {
	for entries := a.entries[:a.count]; len(entries) > 0; {
		priority := entries[0].queue
		q := &a.queues[priority]
		q.mu.Lock()
		for ; len(entries) > 0 && entries[0].queue == priority; entries = entries[1:] {
			q.sockets.Push(entries[0].socket)
		}
		q.length.Store(int32(q.sockets.Len()))
		q.mu.Unlock()
	}
	a.count = 0
}

func (qs *queues) lengthOf(queue priority) int { return int(qs[queue].length.Load()) }

// length is that of all together.
func (qs *queues) length() (sum int) {
	for queue := range priorities {
		sum += qs.lengthOf(queue)
	}
	return sum
}

// pop returns the first socket of those queues, or nil.
func (qs *queues) pop(from prioritySet) *Socket {
	for queue := range priorities {
		if from&(1<<queue) == 0 || qs.lengthOf(queue) == 0 {
			continue
		}
		if s, behind := qs[queue].pop(); s != nil {
			behind.prefetch()
			s.news.And(^queue.flag())
			return s
		}
	}
	return nil
}

func (q *queue) pop() (first *Socket, behind upcoming) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.sockets.Len() == 0 {
		return nil, behind
	}
	first = q.sockets.Pop()
	q.length.Store(int32(q.sockets.Len()))
	for i := range min(q.sockets.Len(), len(behind)) {
		behind[i] = *q.sockets.Nth(i)
	}
	return first, behind
}

// upcoming is the next sockets of a queue, as far as there are any.
type upcoming [3]*Socket

// prefetch takes each one step along the way from a socket to its handler, and from there to
// the handler's work. The memory arrives while the kernel serves the socket ahead of them.
func (u *upcoming) prefetch() {
	if s := u[2]; s != nil {
		prefetch.ToWrite(s)
	}
	if s := u[1]; s != nil && s.prefetcher != nil {
		s.prefetcher.Prefetch()
	}
	if s := u[0]; s != nil && s.prefetcher != nil {
		s.prefetcher.PrefetchWork()
	}
}
