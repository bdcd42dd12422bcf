package poll

import (
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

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
	nudges     prioritySet = 1 << background
	anything               = foreground | nudges
)

// flag is the bit of Socket.news that says that the socket waits in this queue.
func (p priority) flag() uint32 { return 1 << (16 + p) }

// allEvents is the other bits.
const allEvents = 1<<16 - 1

// queues holds the sockets that need a worker. With thousands of them each is a cache
// miss, so none is touched under a lock.
//
// A request leaves dozens of cache lines, the kernel's and ours, with the CPU that read it. So each ordinary
// socket has a home, the shelf of one worker. Others take it from there when they have none of their own, or
// when it has waited much longer than theirs. journal/headroom.md has the measurements.
type queues struct {
	started time.Time
	// lastHome is the index of the last of homes that is in use.
	lastHome atomic.Int32

	// shelves are the workers' homes, and last the common one, which has the urgent and the nudged sockets.
	shelves [MaxWorkers + 1]shelf
}

const (
	common = MaxWorkers
	// headStart is how much longer a socket on another's shelf must have waited than the worker's own to go first.
	headStart = 400 * time.Microsecond
	// chooseEvery is how long a worker keeps to a shelf that has sockets.
	chooseEvery = 2 * wakeCost
)

// shelf has a queue for each priority.
type shelf struct {
	_ [64]byte // Each is used on another core.
	// lengths, and oldest for queues that are not empty, may be read without the lock.
	mu      sync.Mutex
	lengths [priorities]atomic.Int32
	oldest  [priorities]atomic.Int64
	lines   [priorities]fifo.Queue[queued]
}

// queued is a socket, and since when it has waited on the Poller's clock.
type queued struct {
	socket *Socket
	since  time.Duration
}

// arrivals gathers sockets for the queues, so that a batch of them takes each lock once.
type arrivals struct {
	queues  *queues
	count   int
	shelves uint32 // a bit for each that the entries name
	entries [64]struct {
		socket       *Socket
		queue, shelf uint8
	}
}

// add adds to a socket's news, and has it queued unless it is waiting already.
func (a *arrivals) add(s *Socket, news events) {
	queue, shelf := reported, s.number%uint32(a.queues.lastHome.Load()+1)
	if s.urgent {
		queue, shelf = urgent, common
	} else if news&asked != 0 {
		queue = scheduled
	} else if news&nudged != 0 {
		queue, shelf = background, common
	}
	if s.news.Or(uint32(news)|queue.flag())&queue.flag() != 0 {
		return
	}
	entry := &a.entries[a.count]
	entry.socket, entry.queue, entry.shelf = s, uint8(queue), uint8(shelf)
	a.count++
	a.shelves |= 1 << shelf
	if a.count == len(a.entries) {
		a.flush()
	}
}

func (a *arrivals) flush() {
	if a.count == 0 {
		return
	}
	now := time.Since(a.queues.started)
	for ; a.shelves != 0; a.shelves &= a.shelves - 1 {
		index := bits.TrailingZeros32(a.shelves)
		shelf := &a.queues.shelves[index]
		var grown prioritySet
		shelf.mu.Lock()
		for _, entry := range a.entries[:a.count] {
			if int(entry.shelf) == index {
				shelf.lines[entry.queue].Push(queued{entry.socket, now})
				grown |= 1 << entry.queue
			}
		}
		for queue := range priorities {
			if grown.has(queue) {
				shelf.publish(queue)
			}
		}
		shelf.mu.Unlock()
	}
	a.count = 0
}

func (set prioritySet) has(queue priority) bool { return set&(1<<queue) != 0 }

// publish follows a change to a queue, under the lock.
func (s *shelf) publish(queue priority) {
	line := &s.lines[queue]
	if line.Len() > 0 && s.oldest[queue].Load() != int64(line.Nth(0).since) {
		s.oldest[queue].Store(int64(line.Nth(0).since))
	}
	s.lengths[queue].Store(int32(line.Len()))
}

func (s *shelf) count(in prioritySet) (n int) {
	for queue := range priorities {
		if in.has(queue) {
			n += int(s.lengths[queue].Load())
		}
	}
	return n
}

// pop returns the first socket of those queues, or nil.
func (s *shelf) pop(from prioritySet) *Socket {
	if s.count(from) == 0 {
		return nil
	}
	s.mu.Lock()
	for queue := range priorities {
		if line := &s.lines[queue]; from.has(queue) && line.Len() > 0 {
			socket := line.Pop().socket
			if line.Len() > 0 {
				prefetch.Value(line.Nth(0).socket)
			}
			s.publish(queue)
			s.mu.Unlock()
			socket.news.And(^queue.flag())
			return socket
		}
	}
	s.mu.Unlock()
	return nil
}

// count returns the number of sockets in those queues.
func (q *queues) count(in prioritySet) int {
	n := q.shelves[common].count(in)
	for home := range q.lastHome.Load() + 1 {
		n += q.shelves[home].count(in)
	}
	return n
}

// neediest returns the home at which a socket of those queues has waited longest, with a head start
// for the worker's own, or nil if none waits.
func (q *queues) neediest(own int32, from prioritySet) (best *shelf) {
	earliest := time.Duration(math.MaxInt64)
	for home := range q.lastHome.Load() + 1 {
		s := &q.shelves[home]
		for queue := range priorities {
			if !from.has(queue) || s.lengths[queue].Load() == 0 {
				continue
			}
			since := time.Duration(s.oldest[queue].Load())
			if home == own {
				since -= headStart
			}
			if since < earliest {
				best, earliest = s, since
			}
		}
	}
	return best
}

// next takes a socket from those queues for the worker to serve, or returns nil.
func (w *Worker) next(from prioritySet) *Socket {
	q := &w.poller.queues
	if s := q.shelves[common].pop(from); s != nil || from == links {
		return s
	}
	if w.now.Sub(w.choseAt) >= chooseEvery {
		w.shelf = nil
	}
	for {
		if w.shelf != nil {
			if s := w.shelf.pop(from); s != nil {
				return s
			}
		}
		if w.shelf, w.choseAt = q.neediest(w.home, from), w.now; w.shelf == nil {
			return nil
		}
	}
}
