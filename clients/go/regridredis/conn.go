package regridredis

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// conn is what go-redis takes for its socket. It answers every command and does not
// break while one is under way, so go-redis never has cause to send one again. The
// work is done in Read, when a reply is wanted.
type conn struct {
	close         context.CancelFunc
	local, remote net.Addr
	written       chan struct{} // wakes a Read that came before its command

	mu       sync.Mutex
	courier  courier
	replies  bytes.Buffer
	deadline time.Time
	// subscription is the node's own socket, from a SUBSCRIBE on. go-redis subscribes
	// again when it breaks.
	subscription net.Conn
}

func dialGrid(ctx context.Context, home string, known *nodes, dial dialer) (net.Conn, error) {
	life, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	c := &conn{close: cancel, written: make(chan struct{}, 1)}
	c.courier = courier{life: life, home: home, nodes: known, session: newSession(&known.scripts), dial: dial}
	if err := c.courier.connect(); err != nil {
		cancel()
		return nil, err
	}
	c.local, c.remote = c.courier.link.LocalAddr(), c.courier.link.RemoteAddr()
	return c, nil
}

func (c *conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.courier.session
	switch {
	case c.subscription != nil:
		return c.subscription.Write(p)
	case c.courier.life.Err() != nil || s.over && s.idle() && c.replies.Len() == 0:
		return 0, io.EOF
	}
	s.add(p)
	select {
	case c.written <- struct{}{}:
	default:
	}
	if s.subscribing() {
		return len(p), c.subscribe()
	}
	return len(p), nil
}

func (c *conn) subscribe() error {
	if err := c.courier.connect(); err != nil {
		return err
	}
	c.subscription = c.courier.link
	if err := c.subscription.SetDeadline(time.Time{}); err != nil {
		return err
	}
	s := c.courier.session
	_, err := io.WriteString(c.subscription, s.head+s.input.String())
	return err
}

func (c *conn) Read(p []byte) (int, error) {
	for {
		n, subscription, deadline, err := c.readReplies(p)
		switch {
		case n > 0 || err != nil:
			return n, err
		case subscription != nil:
			if err := subscription.SetReadDeadline(deadline); err != nil {
				return 0, err
			}
			return subscription.Read(p)
		}
		var expired <-chan time.Time
		if !deadline.IsZero() {
			expired = time.After(time.Until(deadline))
		}
		select {
		case <-c.written:
		case <-expired:
			return 0, os.ErrDeadlineExceeded
		case <-c.courier.life.Done():
			return 0, net.ErrClosed
		}
	}
}

// readReplies reads what is owed. If that is nothing, it says what to wait on.
func (c *conn) readReplies(p []byte) (n int, subscription net.Conn, deadline time.Time, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.courier.session
	if c.replies.Len() == 0 && c.subscription == nil && s.head != "" {
		batch := s.nextBatch()
		c.courier.deliver(batch, c.deadline)
		for _, call := range batch {
			c.replies.WriteString(call.reply)
		}
	}
	if c.replies.Len() > 0 || s.over {
		n, err = c.replies.Read(p)
	}
	return n, c.subscription, c.deadline, err
}

// SetReadDeadline sets when the commands that are owed get an error for their reply.
func (c *conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline = t
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return c.local }
func (c *conn) RemoteAddr() net.Addr             { return c.remote }

func (c *conn) Close() error {
	c.close()
	return nil
}
