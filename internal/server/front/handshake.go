package front

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/regrid/regrid/internal/poll"
)

var (
	errGaveUp        = errors.New("the client left before its turn")
	errLongHandshake = errors.New("the TLS handshake is too long")
	errNoRoom        = errors.New("--max-memory has no room for another handshake")
)

// admitTLS shakes hands off the workers, since that takes as long as thirty commands.
func (s *Server) admitTLS(id uint64, port Port, conn net.Conn) {
	ctx, cancel := context.WithTimeout(s.closing, handshakeTimeout)
	defer cancel()
	secure, err := s.shakeHands(ctx, conn)
	s.returnFootprint(awaitingFootprint)
	if err == nil {
		s.attach(id, port, secure)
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

func (s *Server) shakeHands(ctx context.Context, conn net.Conn) (poll.Conn, error) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return poll.Conn{}, errors.New("not a TCP connection")
	}
	raw, _ := tcp.SyscallConn() // fails only for a nil connection
	c := &greeter{TCPConn: tcp, raw: raw, gate: &s.handshakes}
	defer c.endTurn()
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	err := c.awaitTurn()
	if !stop() || err != nil {
		return poll.Conn{}, errors.Join(err, ctx.Err())
	}
	if !s.takeFootprint(handshakeFootprint) {
		return poll.Conn{}, errNoRoom
	}
	defer s.returnFootprint(handshakeFootprint)
	secure := poll.Wrap(c, tls.Server, s.config.TLS)
	return secure, secure.Handshake(ctx)
}

// handshakeGate lets a few handshakes compute at a time. If a crowd shared the processors,
// each would take so long that its client gave up, and the work would be for nothing.
// For the same reason the newest goes first: its client has the most patience left.
type handshakeGate struct {
	mu sync.Mutex
	// free is the number of turns that no one has.
	free    int
	waiting list.List // of *greeter
}

// greeter is a connection in its handshake. Its turn lasts from when its hello has come
// until it would wait for the client, so a slow client holds up no other.
type greeter struct {
	*net.TCPConn
	raw  syscall.RawConn
	gate *handshakeGate
	// gate.mu guards these until awaitTurn returns.
	place    *list.Element
	hasTurn  bool
	received int
}

// awaitTurn watches the connection meanwhile, so that a client that leaves costs nothing more.
func (c *greeter) awaitTurn() error {
	gaveUp := false
	err := c.raw.Read(func(fd uintptr) bool {
		var hello bool
		hello, gaveUp = poll.Peek(fd)
		return gaveUp || hello && c.gate.enter(c)
	})
	c.gate.stopWaiting(c)
	switch {
	case gaveUp:
		return errGaveUp
	case c.hasTurn:
		return c.SetReadDeadline(time.Time{})
	}
	return err
}

func (c *greeter) Read(p []byte) (int, error) {
	if c.received >= maxHandshakeBytes {
		return 0, errLongHandshake
	}
	if c.hasTurn {
		input := false
		_ = c.raw.Control(func(fd uintptr) { input, _ = poll.Peek(fd) }) // if it is closed, Read says so
		if !input {
			c.endTurn()
		}
	}
	n, err := c.TCPConn.Read(p)
	c.received += n
	return n, err
}

func (c *greeter) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		c.gate.pass()
	}
}

// enter reports whether c has a turn. If not, c is in line for one.
func (g *handshakeGate) enter(c *greeter) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case c.hasTurn || c.place != nil:
	case g.free > 0:
		g.free--
		c.hasTurn = true
	default:
		c.place = g.waiting.PushBack(c)
	}
	return c.hasTurn
}

func (g *handshakeGate) stopWaiting(c *greeter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if c.place != nil {
		g.waiting.Remove(c.place)
		c.place = nil
	}
}

// pass gives a turn that has ended to the newest in line.
func (g *handshakeGate) pass() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiting.Len() == 0 {
		g.free++
		return
	}
	next := g.waiting.Remove(g.waiting.Back()).(*greeter)
	next.place, next.hasTurn = nil, true
	_ = next.SetReadDeadline(time.Unix(1, 0)) // ends its wait, unless it is closed
}
