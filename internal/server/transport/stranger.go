package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"github.com/regrid/regrid/internal/poll"
)

// stranger is an accepted connection, which may take only so much memory until it has shown a certificate.
type stranger struct {
	*net.TCPConn
	// admit is called before a read once the handshake is long. It is nil from then on, and after the handshake.
	admit    func() error
	received int
}

func (c *stranger) Read(p []byte) (int, error) {
	if admit := c.admit; admit != nil && c.received >= shortHandshake {
		c.admit = nil
		if err := admit(); err != nil {
			return 0, err
		}
	}
	n, err := c.TCPConn.Read(p)
	c.received += n
	return n, err
}

func (t *Transport) shakeHands(conn net.Conn) (poll.Conn, error) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return poll.Conn{}, errors.New("not a TCP connection")
	}
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	s := &stranger{TCPConn: tcp, admit: func() error {
		err := t.longHandshakes.Acquire(ctx, 1)
		if err == nil {
			context.AfterFunc(ctx, func() { t.longHandshakes.Release(1) })
		}
		return err
	}}
	defer func() { s.admit = nil }()
	c, err := t.wrap(s, tls.Server)
	if err != nil {
		return c, err
	}
	return c, c.Handshake(t.ctx)
}
