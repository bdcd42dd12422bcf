package regridredis

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// listenSpan is how long a subscriber listens before it looks for commands, which another goroutine may have written.
const listenSpan = 50 * time.Millisecond

// conn is what go-redis takes for its socket. It answers every command and does not
// break while one is under way, so go-redis never has cause to send one again. The
// work is done in Read, when a reply is wanted.
type conn struct {
	life          context.Context
	close         context.CancelFunc
	local, remote net.Addr
	inbox         *inbox
	deadline      atomic.Pointer[time.Time]
	// spent is set once the connection is over, and owes nothing.
	spent atomic.Bool

	reading    sync.Mutex
	session    *session
	courier    *courier
	subscriber *subscriber
	replies    bytes.Buffer
}

func dialGrid(ctx context.Context, home string, g *grid) (net.Conn, error) {
	life, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	greeting := &greeting{provider: g.provider}
	newLink := func() *link { return &link{life: life, home: home, nodes: g.nodes, greeting: greeting, dial: g.dial} }
	c := &conn{life: life, close: cancel, inbox: newInbox()}
	c.session = &session{inbox: c.inbox, scripts: &g.nodes.scripts, greeting: greeting}
	c.courier, c.subscriber = &courier{link: newLink(), ids: newIDs()}, newSubscriber(newLink(), g.timeout)
	c.deadline.Store(new(time.Time))
	if err := c.open(2 * g.nodes.addSeed(home)); err != nil {
		cancel()
		return nil, err
	}
	c.local, c.remote = c.courier.link.wire.LocalAddr(), c.courier.link.wire.RemoteAddr()
	return c, nil
}

// open gives each known node a try, and fails as the last one did.
func (c *conn) open(tries int) error {
	deadline := time.Now().Add(defaultTimeout)
	for attempt := 0; ; attempt++ {
		err := c.courier.link.connect(patienceFor(attempt, deadline))
		if err == nil {
			return nil
		}
		c.courier.link.leave()
		if attempt+1 == tries || c.life.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (c *conn) Write(p []byte) (int, error) {
	if c.life.Err() != nil || c.spent.Load() {
		return 0, io.EOF
	}
	c.inbox.add(p)
	return len(p), nil
}

func (c *conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	for c.replies.Len() == 0 {
		if err := c.work(*c.deadline.Load()); err != nil {
			return 0, err
		}
	}
	n, err := c.replies.Read(p)
	c.spent.Store(c.over() && c.replies.Len() == 0 && c.inbox.peek() == nil)
	return n, err
}

// over reports whether the client should connect anew, which may also give it a newer password.
func (c *conn) over() bool {
	return c.session.over || c.courier.link.loginRefused || c.subscriber.link.loginRefused
}

// work answers the next commands, or waits a while for a command or a message.
func (c *conn) work(deadline time.Time) error {
	switch head := c.inbox.peek(); {
	case head != nil:
		c.answer(head, deadline)
	case c.over():
		return io.EOF
	case c.life.Err() != nil:
		return net.ErrClosed
	case !deadline.IsZero() && time.Now().After(deadline):
		return os.ErrDeadlineExceeded
	case c.subscriber.active():
		span := time.Until(patience{listenSpan, deadline}.until(0))
		c.replies.WriteString(c.subscriber.listen(max(span, time.Millisecond)))
	default:
		c.inbox.await(c.life, deadline)
	}
	return nil
}

func (c *conn) answer(head command, deadline time.Time) {
	if c.session.transaction == nil && (head.isSubscription() || head.lower(0) == "ping" && c.subscriber.active()) {
		c.courier.link.drop()
		c.replies.WriteString(c.subscriber.run(c.inbox.take()))
		return
	}
	batch := c.session.nextBatch()
	c.courier.deliver(batch, deadline)
	for _, call := range batch {
		c.replies.WriteString(call.reply)
	}
}

// SetReadDeadline sets when the commands that are owed get an error for their reply.
func (c *conn) SetReadDeadline(t time.Time) error {
	c.deadline.Store(&t)
	c.inbox.signal()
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
