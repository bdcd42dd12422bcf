package poll

import (
	"sync/atomic"

	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/spin"
)

// A priority is one of a Poller's queues. Work that is under way comes before new work,
// except in Worker.serveInput.
type priority uint8

const (
	urgent     priority = iota // sockets from AddUrgent, whatever they need
	scheduled                  // those that their owners have scheduled
	reported                   // those that the kernel has reported
	yielding                   // the same, after Socket.Yield
	background                 // those that have been nudged
	priorities
)

// prioritySet is some of the queues.
type prioritySet uint8

const (
	links      prioritySet = 1 << urgent
	replies    prioritySet = 1 << scheduled
	inputs                 = links | 1<<reported | 1<<yielding
	outputs                = links | replies
	foreground             = inputs | outputs
)

// flag is the bit of Socket.news that says that the socket waits in this queue. The two for input share one.
func (p priority) flag() uint32 {
	if p == yielding {
		p = reported
	}
	return 1 << (16 + p)
}

// allEvents is the other bits.
const allEvents = 1<<16 - 1

// queues holds the sockets that need a worker. With thousands of them each is a cache
// miss, so none is touched under the lock.
type queues struct {
	// length is that of all together.
	length atomic.Int32

	mu    spin.Mutex
	lines [priorities]line
	// deals is the place in passedOver.
	deals int
}

// arrivals gathers sockets for the queues, so that a batch of them takes the lock once.
type arrivals struct {
	queues  *queues
	count   int
	entries [64]struct {
		socket *Socket
		queue  priority
		group  uint8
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
	} else if s.yields.Load() {
		queue = yielding
	}
	if s.news.Or(uint32(news)|queue.flag())&queue.flag() != 0 {
		return
	}
	entry := &a.entries[a.count]
	entry.socket, entry.queue, entry.group = s, queue, uint8(s.group.Load())
	a.count++
	if a.count == len(a.entries) {
		a.flush()
	}
}

// mostAhead bounds a group's sockets that go ahead of yielding ones. The oldest of any more yield
// too, since a flood's own sockets are told to only when they are first read.
const mostAhead = 512

func (a *arrivals) flush() {
	if a.count == 0 {
		return
	}
	q := a.queues
	q.mu.Lock()
	for _, entry := range a.entries[:a.count] {
		group := int(entry.group)
		q.lines[entry.queue].push(entry.socket, group)
		for q.lines[yielding].Len() > 0 && q.lines[reported].ofGroup[group].Len() > mostAhead {
			q.lines[yielding].push(q.lines[reported].pop(group), group)
		}
	}
	q.length.Add(int32(a.count))
	q.mu.Unlock()
	a.count = 0
}

func (q *queues) lengthOf(queue priority) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.lines[queue].Len()
}

// waiting reports whether any of those queues has a socket.
func (q *queues) waiting(in prioritySet) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.any(in)
}

func (q *queues) any(in prioritySet) bool {
	for queue := range priorities {
		if in&(1<<queue) != 0 && q.lines[queue].Len() > 0 {
			return true
		}
	}
	return false
}

// mostDeferred bounds the replies that new input may pass. Writing them takes a few milliseconds.
const mostDeferred = 256

// While yielding sockets wait or replies pile up, there is more work than time, and any queue could starve those behind it.
// So each deal of a round passes over these. Replies that pile up take part even in deals of input, or an
// overloaded node would go on taking requests whose replies come too late.
var passedOver = [8]prioritySet{2: forReported, 4: forReported, 6: forReported, 7: forYielding}

const forReported, forYielding = replies | 1<<yielding, replies | 1<<reported

// deal moves sockets to hand from the first of those queues that has any, and returns them. It
// takes as many as fit, or one if they are urgent.
func (q *queues) deal(hand []*Socket, from prioritySet) []*Socket {
	if q.length.Load() == 0 {
		return nil
	}
	hand, queue := q.take(hand, from)
	for _, s := range hand {
		prefetch.Value(s)
	}
	for _, s := range hand {
		s.news.And(^queue.flag())
	}
	return hand
}

func (q *queues) take(hand []*Socket, from prioritySet) ([]*Socket, priority) {
	q.mu.Lock()
	defer q.mu.Unlock()
	from = q.inTurn(from)
	for queue := range priorities {
		if line := &q.lines[queue]; from&(1<<queue) != 0 && line.Len() > 0 {
			if queue == urgent {
				hand = hand[:1]
			}
			hand = line.take(hand)
			q.length.Add(-int32(len(hand)))
			return hand, queue
		}
	}
	return nil, 0
}

// inTurn returns the queues that take part in a deal from those; see passedOver.
func (q *queues) inTurn(from prioritySet) prioritySet {
	piled := q.lines[scheduled].Len() > mostDeferred
	if from&inputs != inputs || !piled && q.lines[yielding].Len() == 0 {
		return from
	}
	if piled {
		from = foreground
	}
	q.deals = (q.deals + 1) % len(passedOver)
	if rest := from &^ passedOver[q.deals]; q.any(rest) {
		return rest
	}
	return from
}
