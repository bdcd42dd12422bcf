package front

import (
	"context"
	"crypto/tls"
	"errors"

	"github.com/regrid/regrid/internal/poll"
)

var (
	errLongHandshake = errors.New("the TLS handshake is too long")
	errNoRoom        = errors.New("--max-memory has no room for another handshake")
)

// admitTLS shakes hands off the workers, since that takes as long as thirty commands. A turn
// lasts from when the hello has come until it would wait for the client, so a slow one holds up no other.
func (s *Server) admitTLS(n *newcomer) {
	ctx, cancel := context.WithDeadline(s.closing, n.accepted.Add(handshakeTimeout))
	defer cancel()
	if hello, hungUp := n.peek(); !hello || hungUp {
		if s.passTurn(); !hungUp && n.awaitInput(ctx) {
			s.arrive(n)
		} else {
			s.drop(n)
		}
		return
	}
	secure, err := s.shakeHands(ctx, n)
	if err == nil {
		s.returnFootprint(awaitingFootprint)
		s.attach(n, secure)
		return
	}
	s.config.Log.Debug("a client's TLS handshake failed", "client", n.RemoteAddr(), "error", err)
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		refuseConn(n, "ERR this port needs TLS (redis-cli: --tls --cacert; regrid: --creds or --ca)")
	}
	s.drop(n)
}

func (n *newcomer) awaitInput(ctx context.Context) (came bool) {
	stop := context.AfterFunc(ctx, func() { n.Close() })
	err := n.raw.Read(func(fd uintptr) bool {
		input, _ := poll.Peek(fd)
		return input
	})
	return stop() && err == nil
}

func (s *Server) shakeHands(ctx context.Context, n *newcomer) (poll.Conn, error) {
	c := &greeter{newcomer: n, passTurn: s.passTurn}
	defer c.endTurn()
	if !s.takeFootprint(handshakeFootprint) {
		return poll.Conn{}, errNoRoom
	}
	defer s.returnFootprint(handshakeFootprint)
	secure := poll.Wrap(c, tls.Server, s.config.TLS)
	return secure, secure.Handshake(ctx)
}

// greeter is a connection in its handshake.
type greeter struct {
	*newcomer
	// passTurn is nil once its turn has ended.
	passTurn func()
	received int
}

func (c *greeter) Read(p []byte) (int, error) {
	if c.received >= maxHandshakeBytes {
		return 0, errLongHandshake
	}
	if c.passTurn != nil {
		if input, _ := c.peek(); !input {
			c.endTurn()
		}
	}
	n, err := c.TCPConn.Read(p)
	c.received += n
	return n, err
}

func (c *greeter) endTurn() {
	if c.passTurn != nil {
		c.passTurn()
		c.passTurn = nil
	}
}
