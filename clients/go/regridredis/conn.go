package regridredis

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/regrid/regrid/internal/session"
	"github.com/regrid/regrid/internal/wait"
)

// keptReplies is the most room for replies that a connection keeps.
const keptReplies = 64 << 10

// advancePause is how often a subscriber's command is tried, while it waits for an earlier one and nobody reads.
const advancePause = time.Millisecond

// conn is what go-redis takes for its socket. It answers every command and does not
// break while one is under way, so go-redis never has cause to send one again. The
// work is done in Read, when a reply is wanted. Only a subscriber's commands start without one.
type conn struct {
	life     context.Context
	close    context.CancelFunc
	session  *session.Session
	claimant claimant
	// hooked is set if the program sets each connection up itself, and so may log in where no provider can be asked.
	hooked bool
	// spent is set once the connection is over, and owes nothing. What is written after that never runs.
	spent atomic.Bool
	// written is made at the first SUBSCRIBE, and then signalled at each Write but a health check.
	written atomic.Pointer[chan struct{}]

	reading sync.Mutex
	// replies[given:] is unread.
	replies []byte
	given   int
	handout handout
	// failed is set if the last Read has failed by itself, and closed once the session is.
	failed, closed bool
}

// dialConn connects to nothing. A failure is left to the first command, since only its error can hold the caller's id.
func (g *grid) dialConn(from origin, addr string) (net.Conn, error) {
	h, err := g.at(from, addr)
	if err != nil {
		return nil, err
	}
	c := &conn{hooked: from.options.OnConnect != nil, claimant: claimant{carryover: &h.carryover}}
	c.life, c.close = context.WithCancel(context.Background())
	library := session.Library{Inherit: c.claimant.handOver, Strict: from.options.ContextTimeoutEnabled}
	if g.cluster {
		library.Entry = func() string { return g.entryOf(h, addr) }
	}
	c.session = h.OpenFor(c.life, library)
	return c, nil
}

// Write does not fail for a connection that is over. go-redis would close it with replies unparsed, and send their commands again.
func (c *conn) Write(p []byte) (int, error) {
	if c.life.Err() != nil {
		return 0, io.EOF
	}
	c.claimant.claim(p)
	c.session.Write(p)
	if c.written.Load() == nil && subscribes(p) && c.written.CompareAndSwap(nil, new(make(chan struct{}, 1))) {
		go c.advance(*c.written.Load())
	}
	if written := c.written.Load(); written != nil && string(p) != healthCheck {
		wait.Signal(*written)
	}
	return len(p), nil
}

// healthCheck waits for a Read. Its pong goes behind all messages, which would be fetched for a reader that may be stuck.
const healthCheck = "*1\r\n$4\r\nping\r\n"

// subscribes takes what a PubSub writes at once, which starts with a command.
func subscribes(p []byte) bool {
	return bytes.Contains(p[:min(len(p), len("*16400\r\n$10\r\npsubscribe\r\n"))], []byte("subscribe\r\n"))
}

// advance starts a subscriber's commands while nobody reads. go-redis awaits no reply to them.
func (c *conn) advance(written <-chan struct{}) {
	for retry := (<-chan time.Time)(nil); ; {
		select {
		case <-c.life.Done():
			return
		case <-written:
		case <-retry:
		}
		c.reading.Lock()
		if retry = nil; !c.spent.Load() && c.session.Advance() {
			retry = time.After(advancePause)
		}
		c.reading.Unlock()
	}
}

func (c *conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if c.spent.Load() {
		return 0, io.EOF
	}
	if c.given == len(c.replies) {
		err := c.fill()
		if c.failed = err != nil && c.life.Err() == nil; err != nil {
			return 0, err
		}
	}
	n := copy(p, c.replies[c.given:])
	if c.given += n; c.given == len(c.replies) {
		if c.session.Subscribed() {
			c.handout.gave(string(c.replies), time.Now())
		} else if c.session.Over() {
			c.spent.Store(true)
		}
	}
	return n, nil
}

func (c *conn) fill() (err error) {
	if c.replies, c.given = c.replies[:0], 0; cap(c.replies) > keptReplies {
		c.replies = nil
	}
	if !c.session.Subscribed() {
		c.handout = handout{}
	} else if repeat := c.handout.next(time.Now(), c.session.Holds, c.session.HasMessage); repeat != "" && !c.isPublished(repeat) {
		c.replies = append(c.replies, repeat...)
		return nil
	}
	c.replies, err = c.session.Next(c.replies)
	if err != nil && c.life.Err() != nil {
		return net.ErrClosed
	}
	return err
}

// isPublished reports whether a message is of a channel, and so must come only once.
func (c *conn) isPublished(reply string) bool {
	m, _ := parseMessage(reply)
	return c.session.IsChannel(m.topic)
}

// SetReadDeadline sets when the commands that are owed get an error for their reply.
func (c *conn) SetReadDeadline(t time.Time) error {
	c.session.SetDeadline(t)
	return nil
}

// SetDeadline is called only as the pool hands the connection out. go-redis sends no UNWATCH after
// a WATCH that was refused, and the refusal must not abort the next caller's transaction.
func (c *conn) SetDeadline(t time.Time) error {
	c.session.ForgetRefusedWatch()
	return c.SetReadDeadline(t)
}

// SyscallConn is how the pool checks a connection. One that is spent would give its next command a bare EOF.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	if c.spent.Load() || c.isStale() {
		return nil, io.EOF
	}
	return noDescriptor{}, nil
}

// isStale reports whether the login of an idle connection is over, or may be: a node hangs up when the password is retired.
func (c *conn) isStale() bool {
	if !c.reading.TryLock() {
		return false
	}
	defer c.reading.Unlock()
	backlog, _ := c.session.Backlog()
	return backlog == 0 && c.given == len(c.replies) && (c.session.Over() || c.hooked && c.session.HasLostANode())
}

type noDescriptor struct{}

func (noDescriptor) Control(func(uintptr)) error    { return errors.ErrUnsupported }
func (noDescriptor) Read(func(uintptr) bool) error  { return nil }
func (noDescriptor) Write(func(uintptr) bool) error { return errors.ErrUnsupported }

func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return new(net.TCPAddr) }
func (c *conn) RemoteAddr() net.Addr             { return new(net.TCPAddr) }

// Close after a Read that has failed may be go-redis's way to connect anew.
func (c *conn) Close() error {
	c.close()
	c.reading.Lock()
	defer c.reading.Unlock()
	if c.closed {
		return nil
	}
	if c.failed {
		c.claimant.leave(c.session.Followed(), c.session.HasUnfetched())
	}
	c.closed = true
	c.spent.Store(true)
	c.session.Close()
	return nil
}
