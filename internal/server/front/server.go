package front

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
)

// acceptPause is the wait after a failed accept, which mostly means that the
// process is out of file descriptors.
const acceptPause = 100 * time.Millisecond

// Server serves clients. Its methods are safe for concurrent use.
type Server struct {
	config    Config
	backend   Backend
	newPoller func(readSize int) (*poll.Poller, error)
	drainTime time.Duration
	maxWait   time.Duration
	loops     []*loop
	started   time.Time
	scripts   command.Scripts
	view      atomic.Pointer[clusterView]
	jobs      chan struct{} // holds a token for each running job
	census    census

	clients            atomic.Int64
	backlog            atomic.Int64 // commands in flight or held back, in all loops
	accepted, rejected atomic.Uint64
	// open counts the accept loop and the connections, for Shutdown.
	open sync.WaitGroup

	closing      context.Context
	beginClosing context.CancelFunc
	mu           sync.Mutex // orders Serve and Shutdown
	used         bool
}

// New returns a Server. It starts nothing and does not call the backend.
func New(config Config, backend Backend) *Server {
	s := &Server{
		config:    config.withDefaults(),
		backend:   backend,
		newPoller: poll.New,
		drainTime: drainTime,
		maxWait:   maxWait,
		started:   time.Now(),
		jobs:      make(chan struct{}, maxJobs),
	}
	s.closing, s.beginClosing = context.WithCancel(context.Background())
	for i := range s.config.Loops {
		if s.loops = append(s.loops, newLoop(s)); i < len(config.Seats) {
			s.loops[i].seat = config.Seats[i]
		}
	}
	return s
}

func (c Config) withDefaults() Config {
	if c.Loops <= 0 {
		c.Loops = 2
	}
	c.Loops = min(c.Loops, maxLoops)
	if c.MaxClients <= 0 {
		c.MaxClients = DefaultMaxClients
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	if c.TLS != nil {
		// Each record is a system call, so small first records would only cost.
		c.TLS = c.TLS.Clone()
		c.TLS.DynamicRecordSizingDisabled = true
	}
	return c
}

// Serve accepts clients from a TCP listener until Shutdown, and then returns
// ErrClosed. It closes the listener, and may be called once.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	if err := s.start(); err != nil {
		return err
	}
	defer s.open.Done()
	defer context.AfterFunc(s.closing, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			s.admit(conn)
		case s.closing.Err() != nil:
			return ErrClosed
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.config.Log.Warn("cannot accept a client", "error", err)
			time.Sleep(acceptPause)
		}
	}
}

func (s *Server) start() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing.Err() != nil {
		return ErrClosed
	}
	if s.used {
		return errors.New("the server is already serving")
	}
	s.used = true
	for _, l := range s.loops {
		if err := l.start(); err != nil {
			return fmt.Errorf("start an event loop: %w", err)
		}
	}
	s.open.Add(1)
	return nil
}

func (s *Server) admit(conn net.Conn) {
	if s.clients.Load() >= int64(s.config.MaxClients) {
		s.rejected.Add(1)
		refuseConn(conn, "ERR max number of clients reached")
		return
	}
	id := s.count()
	if c := poll.Wrap(conn, tls.Server, s.config.TLS); s.config.TLS == nil {
		s.attach(id, c)
	} else {
		go s.admitTLS(id, c, conn)
	}
}

func (s *Server) attach(id uint64, c poll.Conn) {
	addr := c.RemoteAddr()
	socket, err := c.Detach(0)
	if err != nil {
		s.config.Log.Warn("cannot serve a client", "error", err)
		s.leave()
		return
	}
	s.loopOf(id).attach(id, addr, socket)
}

// admitTLS shakes hands off the loops, which could not wait for the client.
func (s *Server) admitTLS(id uint64, secure poll.Conn, conn net.Conn) {
	ctx, cancel := context.WithTimeout(s.closing, handshakeTimeout)
	defer cancel()
	err := secure.Handshake(ctx)
	if err == nil {
		s.attach(id, secure)
		return
	}
	s.config.Log.Debug("a client's TLS handshake failed", "client", conn.RemoteAddr(), "error", err)
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		refuseConn(conn, "ERR this port needs TLS (redis-cli: --tls --cacert; regrid: --creds or --ca)")
	}
	conn.Close()
	s.rejected.Add(1)
	s.leave()
}

// refuseConn cannot block, because a new socket has room for one line.
func refuseConn(conn net.Conn, text string) {
	_, _ = conn.Write(resp.AppendError(nil, text)) // the client may be gone already
	conn.Close()
}

// count notes a new connection, which must later leave, and returns its id.
func (s *Server) count() uint64 {
	s.clients.Add(1)
	s.open.Add(1)
	return s.accepted.Add(1)
}

func (s *Server) leave() {
	s.clients.Add(-1)
	s.open.Done()
}

func (s *Server) loopOf(session uint64) *loop {
	return s.loops[uint32(session)%uint32(len(s.loops))]
}

// Complete hands back finished requests. It may be called from inside Submit,
// never waits for a client, and does not keep the slice.
func (s *Server) Complete(done []*engine.Request) {
	// One pass sorts them all, because a request may be reused once its taker can see it.
	for _, l := range s.loops {
		l.inbox.mu.Lock()
	}
	for _, req := range done {
		if req.Session == 0 {
			req.Context.(*sync.WaitGroup).Done()
		} else {
			in := &s.loopOf(req.Session).inbox
			in.done = append(in.done, req)
		}
	}
	var wanted [maxLoops]bool
	for i, l := range s.loops {
		wanted[i] = len(l.inbox.done) > 0
		l.inbox.mu.Unlock()
	}
	// Waking takes a system call, which no loop should have to wait for.
	for i, l := range s.loops {
		if wanted[i] {
			l.poller.Wake()
		}
	}
}

// Shutdown stops accepting clients, and closes each connection at a moment when it
// awaits no reply. One that stays busy is soon read no further, and closed once all
// that was taken from it is answered. The backend must keep working until Shutdown
// returns. If ctx ends first, what is left is cut.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beginClosing()
	s.enter(draining)
	defer time.AfterFunc(s.drainTime, func() { s.enter(closing) }).Stop()
	stopCutting := context.AfterFunc(ctx, func() { s.enter(stopped) })
	s.open.Wait()
	inTime := stopCutting()
	s.enter(stopped)
	if !inTime {
		return ctx.Err()
	}
	return nil
}

func (s *Server) enter(next phase) { s.eachLoop(func(l *loop) { l.enter(next) }) }

func (s *Server) eachLoop(f func(*loop)) {
	for _, l := range s.loops {
		l.do(func() { f(l) })
	}
}
