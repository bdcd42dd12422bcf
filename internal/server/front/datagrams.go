package front

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/front/admission"
)

// This file has the life of the UDP port. datagram_in.go starts its requests, and datagram_out.go answers them.

const (
	// filterBytes is for each worker, of which none takes much over 60,000 datagrams a second.
	filterBytes = 512 << 10
	// A socket with less than leastBuffer can lose packets whenever the node pauses for a few milliseconds. There are
	// then smallSockets for each worker, and otherwise one.
	leastBuffer, smallSockets = 2 << 20, 4
	// drainPoll is how often a shutdown looks for datagrams that are still to be answered.
	drainPoll = 5 * time.Millisecond
)

// TicketKeys is the cluster's keys for tickets. Its methods are called from any goroutine.
type TicketKeys interface {
	// Keyring never blocks. It returns nil while the cluster has none.
	Keyring() *datagram.Keyring
	// MakeKeyring has the cluster make them, unless it has done so.
	MakeKeyring(ctx context.Context) (*datagram.Keyring, error)
}

// datagramPort serves lone commands over UDP. It keeps nothing for a client between a request and its reply.
type datagramPort struct {
	server  *Server
	sockets []*poll.Socket
	filter  func() *datagram.Filter
	unpaid  func() *admission.Unpaid
	// closed is read under a worker's lock, before it touches a socket.
	closed atomic.Bool

	// reminder is a task with no work of its own. Like any, it ends by seeing to the calls that wait for room.
	reminder *poll.Socket
	_        [64]byte // The rest is read for each call, and the outbox is changed on every core.
	outbox   outbox
	_        [64]byte
	// workers are guarded by the locks of the server's.
	workers [poll.MaxWorkers]*datagramWorker
}

// datagramWorker is what a worker needs for datagrams. It is made with its first.
type datagramWorker struct {
	*worker
	port    *datagramPort
	packets *poll.Packets
	calls   spareCalls
	// open is the requests that it has started or held, less those that it has answered.
	open int

	// readAt is when it last took packets.
	readAt  time.Duration
	request datagram.Request
	// askers has the logins that it has met among these users.
	askers map[datagram.Login]*loneAsker
	users  *acl.Users
	// nextNotice is when it may next answer a ticket that does not open.
	nextNotice time.Duration

	replies replyBatch
	// released is scratch space.
	released [poll.MostPackets]admission.Released
}

// ListenDatagrams opens the UDP port, and serves it until Shutdown. Without it, clients get no tickets.
func (s *Server) ListenDatagrams(addr *net.UDPAddr) error {
	sockets, err := s.openSockets(addr)
	if err != nil {
		return err
	}
	p := &datagramPort{server: s, sockets: sockets}
	p.filter = sync.OnceValue(func() *datagram.Filter { return datagram.NewFilter(max(s.config.Workers, 1) * filterBytes) })
	p.unpaid = sync.OnceValue(func() *admission.Unpaid { return new(admission.Unpaid) })
	for range outboxTasks {
		var task *poll.Socket
		task = s.poller.NewTask(p.task(func(w *datagramWorker) { w.answerFinished(task) }))
		p.outbox.idle = append(p.outbox.idle, task)
	}
	p.reminder = s.poller.NewTask(p.task(func(*datagramWorker) {}))
	if err := s.start(); err != nil {
		p.close()
		return err
	}
	s.datagrams.Store(p)
	for _, socket := range sockets {
		err = errors.Join(err, s.poller.AddTask(socket, p.task(func(w *datagramWorker) { w.receive(socket) })))
	}
	context.AfterFunc(s.closing, p.drain)
	return err
}

func (s *Server) openSockets(addr *net.UDPAddr) ([]*poll.Socket, error) {
	workers := max(s.config.Workers, 1)
	sockets, err := poll.ListenPackets(addr, workers)
	if err != nil || sockets[0].ReceiveBuffer() >= leastBuffer {
		return sockets, err
	}
	s.config.Log.Info("the kernel keeps UDP buffers small, so a busy node may lose datagrams: raise net.core.rmem_max", "wanted", leastBuffer)
	for _, socket := range sockets {
		socket.Close()
	}
	return poll.ListenPackets(addr, smallSockets*workers)
}

// task lends f a worker, and then sends the replies and submits the requests for which there is room.
func (p *datagramPort) task(f func(*datagramWorker)) poll.Task {
	return func(pool *poll.Worker) {
		shared := p.server.workers[pool.Index()]
		shared.mu.Lock()
		defer shared.mu.Unlock()
		if p.closed.Load() {
			return
		}
		w := p.workers[pool.Index()]
		if w == nil {
			w = &datagramWorker{worker: shared, port: p, packets: poll.NewPackets(datagram.MaxSize), calls: spareCalls{kind: &datagramCalls}}
			p.workers[pool.Index()] = w
		}
		w.pool = pool
		w.readClock()
		f(w)
		w.releaseHeld()
		w.admission.MayReport()
		p.server.flush(pool)
		w.sendReplies()
	}
}

func (w *datagramWorker) readClock() {
	w.now = w.port.server.clock(time.Now())
	w.admission.BeginLone(w.now)
}

// drain closes the port once all that has started is answered. Nothing starts after a shutdown has begun.
func (p *datagramPort) drain() {
	defer p.server.open.Done()
	for p.countOpen() > 0 && p.server.phase() != stopped {
		time.Sleep(drainPoll)
	}
	p.close()
}

// countOpen is for a shutdown. It may count too many while requests finish, but never too few.
func (p *datagramPort) countOpen() (open int) {
	for range 2 { // The first round awaits the workers that are still starting requests.
		open = 0
		for i, w := range p.server.workers {
			w.mu.Lock()
			if p.workers[i] != nil {
				open += p.workers[i].open
			}
			w.mu.Unlock()
		}
	}
	return open
}

func (p *datagramPort) close() {
	p.closed.Store(true)
	p.server.eachWorker(func(*worker) {}) // After this none is at a socket.
	for _, socket := range p.sockets {
		socket.Close()
	}
}

// ticketKeys serves CLIENT TICKET.
func (s *Server) ticketKeys(ctx context.Context) (*datagram.Keyring, error) {
	if s.datagrams.Load() == nil {
		return nil, errors.New("this node has no UDP port")
	}
	keyring, err := s.config.Tickets.MakeKeyring(ctx)
	if err != nil {
		return nil, fmt.Errorf("the cluster has no keys for them: %w", err)
	}
	return keyring, nil
}

// HasDatagrams reports whether the UDP port is open.
func (s *Server) HasDatagrams() bool { return s.datagrams.Load() != nil }
