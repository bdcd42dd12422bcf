package transport

import (
	"context"
	"net"
	"time"
)

// ControlListener yields the control connections that reach the peer port. They
// have passed mutual TLS, but may come from a node of any cluster, or of none.
func (t *Transport) ControlListener() net.Listener { return t.control }

// DialControl opens a control connection to the node with that peer address.
func (t *Transport) DialControl(ctx context.Context, addr string) (net.Conn, error) {
	c, err := t.connect(ctx, addr)
	if err != nil {
		return nil, err
	}
	if _, err = c.Write(preamble(purposeControl)); err == nil {
		err = c.SetDeadline(time.Time{})
	}
	if err != nil {
		c.Drop()
		return nil, err
	}
	return c.Conn, nil
}

type controlListener struct {
	addr   net.Addr
	conns  chan net.Conn
	ctx    context.Context
	cancel context.CancelFunc
}

func newControlListener(ctx context.Context, addr net.Addr) *controlListener {
	ctx, cancel := context.WithCancel(ctx)
	return &controlListener{addr: addr, conns: make(chan net.Conn), ctx: ctx, cancel: cancel}
}

func (c *controlListener) offer(conn net.Conn) error {
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
	defer cancel()
	select {
	case c.conns <- conn:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *controlListener) Accept() (net.Conn, error) {
	select {
	case conn := <-c.conns:
		return conn, nil
	case <-c.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (c *controlListener) Close() error {
	c.cancel()
	return nil
}

func (c *controlListener) Addr() net.Addr { return c.addr }
