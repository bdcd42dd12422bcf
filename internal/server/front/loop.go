package front

import (
	"net"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/seat"
)

// loop serves a share of the connections in batches: it reads all that have input,
// submits their requests together, and writes once to each that has replies.
type loop struct {
	server *Server
	inbox  inbox
	seat   *seat.Seat
	// poller is set before the loop starts. All but its Sleep and Wake need mu.
	poller *poll.Poller

	// mu guards the rest, and the loop's sessions. The loop's goroutine holds it for
	// a batch at a time, and other goroutines take it through do.
	mu       sync.Mutex
	sessions map[uint64]*session
	now      time.Duration // since the server's start, as of this batch
	batch    []*engine.Request
	done     []*engine.Request
	dirty    []*session // those that this batch has touched
	spare    []*call
	scripts  *command.Ration

	inFlight, inFlightBytes, expectedBytes, heldBytes quota
	counters                                          counters
	phase                                             phase
	pacer                                             pacer
	gauge                                             gauge

	// Scratch space, which is why an idle connection needs no buffers.
	parser resp.Parser
	joined []byte
	output []byte
}

// phase is how far a loop has come in shutting down.
type phase uint8

const (
	serving  phase = iota
	draining       // each connection closes when it falls quiet
	closing        // new input is dropped, so that every connection falls quiet
	stopped
)

// quota is a loop's share of one of the server's limits.
type quota struct{ used, limit int }

func (q quota) spent() bool     { return q.used >= q.limit }
func (q quota) halfSpent() bool { return 2*q.used >= q.limit }

// inbox carries finished requests to a loop. It has its own lock, so that the
// backend never waits for a batch.
type inbox struct {
	mu   sync.Mutex
	done []*engine.Request
}

func newLoop(s *Server) *loop {
	return &loop{
		server:        s,
		pacer:         newPacer(s.config.Loops),
		scripts:       command.NewRation(&s.scripts),
		sessions:      map[uint64]*session{},
		inFlight:      quota{limit: maxInFlight / s.config.Loops},
		inFlightBytes: quota{limit: maxInFlightBytes / s.config.Loops},
		expectedBytes: quota{limit: busyReplyBytes / s.config.Loops},
		heldBytes:     quota{limit: maxHeldBytes / s.config.Loops},
	}
}

func (l *loop) start() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.poller, err = l.server.newPoller(readSize); err == nil {
		go l.run()
	}
	return err
}

func (l *loop) run() {
	defer l.poller.Close()
	for running := true; running; {
		l.seat.Keep()
		l.poller.Sleep(time.Time{})
		l.do(func() {
			l.turn()
			running = l.phase != stopped
		})
	}
}

func (l *loop) turn() {
	l.done = l.inbox.take(l.done[:0])
	l.poller.Turn()
	l.submit()
	for _, req := range l.done {
		c := req.Context.(*call)
		c.session.completed(c)
	}
	clear(l.done)
}

// do runs f as a batch.
func (l *loop) do(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.now = time.Since(l.server.started)
	f()
	l.settle()
	for l.heldBytes.spent() {
		l.evictLargest()
	}
	l.submit()
	l.pace()
}

func (l *loop) settle() {
	for _, s := range l.dirty {
		s.settle()
		s.dirty = false
	}
	clear(l.dirty)
	l.dirty = l.dirty[:0]
}

// add puts c's request into the batch, after which it belongs to the backend.
func (l *loop) add(c *call) {
	if l.batch = append(l.batch, &c.request); len(l.batch) == maxBatch {
		l.submit()
	}
}

func (l *loop) submit() {
	if len(l.batch) > 0 {
		l.server.backend.Submit(l.batch)
		clear(l.batch)
		l.batch = l.batch[:0]
	}
}

func (l *loop) evictLargest() {
	var largest *session
	for _, s := range l.sessions {
		if largest == nil || s.held > largest.held {
			largest = s
		}
	}
	l.server.config.Log.Warn("closing the client that holds the most memory, in half-sent commands or unread replies",
		"client", largest.addr, "bytes", largest.held)
	l.counters.evicted++
	largest.close()
}

// attach makes a session of a connection that the server has counted.
func (l *loop) attach(id uint64, addr net.Addr, socket *poll.Socket) {
	l.do(func() {
		s := newSession(l, id, addr, socket)
		if l.phase == stopped {
			s.close()
		} else if err := l.poller.Add(socket, s); err != nil {
			l.server.config.Log.Warn("cannot serve a client", "error", err)
			s.close()
		}
	})
}

func (l *loop) enter(next phase) {
	l.phase = max(l.phase, next)
	for _, s := range l.sessions {
		if s.touch(); next == stopped {
			s.close()
		}
	}
	if next == stopped && l.poller != nil {
		l.poller.Wake()
	}
}

func (in *inbox) take(spare []*engine.Request) (done []*engine.Request) {
	in.mu.Lock()
	defer in.mu.Unlock()
	done, in.done = in.done, spare
	return done
}
