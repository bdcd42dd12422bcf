// Package poll lets a few workers serve many TCP connections, plain or TLS, without
// ever waiting for any one of them. Clients and peers both use it.
//
// A connection shakes hands as a Conn, which blocks. It then becomes a Socket, which
// does not, and joins a Poller. A socket that needs attention waits in one of the
// Poller's queues, from which any Worker may take it. So a worker that loses its CPU
// holds up one socket, and no share of them.
package poll

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/fifo"
)

// Handler hears of one socket. One worker at a time calls it, with the socket locked:
// Begin, any of the next three, and End.
type Handler interface {
	Begin(w *Worker)
	// Received must not keep data, which is plain text.
	Received(data []byte)
	// Ended reports io.EOF if the other end sends no more, though it may still
	// read. After any other error the socket can only be closed.
	Ended(err error)
	// Writable repeats for as long as it is watched for and true.
	Writable()
	End()
}

// A priority is one of a Poller's queues. Work that is under way comes before new work.
type priority int

const (
	urgent    priority = iota // sockets from AddUrgent, whatever they need
	scheduled                 // those that their owners have scheduled
	reported                  // those that the kernel has reported
	priorities
)

// watcher is the part that depends on the operating system. It reports edges: an event
// is reported once, and again only after a read or a write has found it to be over.
type watcher interface {
	add(s *Socket) error
	// await is told of the events that are over.
	await(s *Socket, over events)
	// remove closes the descriptor too.
	remove(s *Socket)
	// gather queues the sockets that have news. If block is set, it first waits for
	// some, for wake or for the alarm.
	gather(w *Worker, block bool)
	// wake ends one gather that blocks, or else the next.
	wake()
	setAlarm(after time.Duration)
	close()
}

// Poller watches a set of sockets for its workers. It is safe for concurrent use.
type Poller struct {
	watcher watcher

	mu     sync.Mutex
	queues [priorities]fifo.Queue[*Socket]
	// sockets are by id, not by descriptor, since that may be in use again by the
	// time that a worker looks at an event.
	sockets map[int32]*Socket
	lastID  int32

	// queued is the length of all queues, and sleepers the number of workers that block.
	queued, sleepers atomic.Int32
	woken, stopped   atomic.Bool

	alarmMu sync.Mutex
	alarm   time.Time
}

// New returns a Poller with no sockets.
func New() (*Poller, error) { return newPoller(newNativeWatcher) }

// NewPortable is what New is on systems without epoll, so that Linux can test it.
func NewPortable() (*Poller, error) { return newPoller(newPortableWatcher) }

func newPoller(newWatcher func(*Poller) (watcher, error)) (*Poller, error) {
	p := &Poller{sockets: map[int32]*Socket{}}
	w, err := newWatcher(p)
	if err != nil {
		return nil, err
	}
	p.watcher = w
	return p, nil
}

// Add starts to watch s for input. A worker may call h before Add returns.
func (p *Poller) Add(s *Socket, h Handler) error {
	s.mu.Lock()
	defer s.unlock()
	s.handler, s.poller = h, p
	// A TLS handshake may have read some input already, which the kernel would not report.
	s.wanted, s.ready = readable, readable|writable
	p.register(s)
	if err := p.watcher.add(s); err != nil {
		return err
	}
	s.news.Or(uint32(readable))
	return nil
}

// AddUrgent is Add for a socket that goes ahead of all ordinary ones.
func (p *Poller) AddUrgent(s *Socket, h Handler) error {
	s.urgent = true
	return p.Add(s, h)
}

func (p *Poller) register(s *Socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for s.id == 0 || p.sockets[s.id] != nil {
		p.lastID++
		s.id = p.lastID
	}
	p.sockets[s.id] = s
}

func (p *Poller) remove(s *Socket) {
	p.mu.Lock()
	delete(p.sockets, s.id)
	p.mu.Unlock()
	p.watcher.remove(s)
}

// Schedule has the sockets' handlers called soon, even if they are closed. It wakes no
// worker, so a caller that is not one must call Wake as well.
func (p *Poller) Schedule(sockets ...*Socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range sockets {
		p.push(s, asked)
	}
}

func (p *Poller) report(s *Socket, news events) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.push(s, news)
}

// push adds to a socket's news, and queues it unless it is waiting there already.
// The caller holds mu.
func (p *Poller) push(s *Socket, news events) {
	s.news.Or(uint32(news))
	queue := reported
	if s.urgent {
		queue = urgent
	} else if news&asked != 0 {
		queue = scheduled
	}
	if !s.queued[queue] {
		s.queued[queue] = true
		p.queues[queue].Push(s)
		p.queued.Add(1)
	}
}

// pop returns the first socket of at least that priority, or nil.
func (p *Poller) pop(least priority) *Socket {
	if p.queued.Load() == 0 {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for queue := urgent; queue <= least; queue++ {
		if p.queues[queue].Len() > 0 {
			s := p.queues[queue].Pop()
			s.queued[queue] = false
			p.queued.Add(-1)
			return s
		}
	}
	return nil
}

// Wake has some worker begin a turn soon. It may be called even after Close.
func (p *Poller) Wake() {
	p.woken.Store(true)
	p.rouse()
}

// rouse ends the wait of one worker that blocks, if there is one.
func (p *Poller) rouse() {
	if p.sleepers.Load() > 0 {
		p.watcher.wake()
	}
}

// WakeAt has some worker begin a turn at that time, or sooner. Only the earliest
// such wish is kept, so repeat it in every turn.
func (p *Poller) WakeAt(t time.Time) {
	p.alarmMu.Lock()
	defer p.alarmMu.Unlock()
	now := time.Now()
	if t.Before(p.alarm) || !p.alarm.After(now) {
		p.alarm = t
		p.watcher.setAlarm(max(t.Sub(now), 1))
	}
}

// Close must follow the last call of a Worker.
func (p *Poller) Close() { p.watcher.close() }
