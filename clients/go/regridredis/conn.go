package regridredis

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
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

	reading    sync.Mutex
	session    *session
	courier    *courier
	subscriber *subscriber
	replies    splitter
	handout    handout
	// midReply is set if replies may start within one.
	midReply bool
	// overdue is set if the next commands came with a batch that ran out of time. They get no time of their own, or a
	// long pipeline could go on to delete what it had failed to read.
	overdue bool
	// spent is set once the connection is over, and owes nothing. What is written after that never runs.
	spent atomic.Bool
	// hooked is set if the program sets each connection up itself, and so may log in where no link can ask it to.
	hooked bool
	// follows is set from the first PSUBSCRIBE on, and resumes while one is owed that restores an earlier connection's.
	follows, resumes atomic.Bool
	// patterns has those that go-redis would restore, whether or not a node has confirmed them.
	patterns map[string]bool
}

func (g *grid) dialConn(ctx context.Context, home string) (net.Conn, error) {
	life, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() {
		if errors.Is(ctx.Err(), context.Canceled) {
			cancel()
		}
	})()
	greeting, known := &greeting{provider: g.provider}, g.at(home)
	newLink := func() *link { return &link{life: life, home: home, nodes: known, greeting: greeting, dial: g.dial} }
	c := &conn{life: life, close: cancel, inbox: newInbox(), patterns: map[string]bool{}, hooked: originOf(ctx).options.OnConnect != nil}
	c.session = &session{inbox: c.inbox, nodes: known, greeting: greeting, denied: map[string]bool{}}
	if g.cluster {
		c.session.entry = func() string { return g.entryOf(known, home) }
	}
	c.courier, c.subscriber = &courier{link: newLink(), ids: newIDs()}, newSubscriber(newLink(), g.timeout)
	c.courier.link.hedges, c.courier.lenient = true, !originOf(ctx).options.ContextTimeoutEnabled
	c.deadline.Store(new(time.Time))
	c.local, c.remote = new(net.TCPAddr), new(net.TCPAddr)
	deadline := time.Now().Add(defaultTimeout)
	if given, ok := ctx.Deadline(); ok && given.Before(deadline) {
		deadline = given
	}
	// A failure is left to the first command, since only its error can hold the caller's id.
	if c.open(known.addSeed(home), deadline) {
		c.local, c.remote = c.courier.link.wire.LocalAddr(), c.courier.link.wire.RemoteAddr()
	}
	return c, nil
}

// open gives each known node two tries. The second is patient, since the network may be slow.
func (c *conn) open(known int, deadline time.Time) (reached bool) {
	p := patienceFor(0, deadline)
	for attempt := 0; attempt < 2*known && c.life.Err() == nil && time.Now().Before(deadline); attempt++ {
		if attempt >= known {
			p.silence = time.Until(deadline) / time.Duration(2*known-attempt)
		}
		if c.courier.link.connect(p) == nil {
			return true
		}
		c.courier.link.leave()
	}
	return false
}

// Write does not fail for a connection that is over. go-redis would close it with replies unparsed, and send their commands again.
func (c *conn) Write(p []byte) (int, error) {
	if c.life.Err() != nil {
		return 0, io.EOF
	}
	if _, words, _ := bytes.Cut(p, []byte("\r\n")); bytes.HasPrefix(words, []byte("$10\r\npsubscribe\r\n")) && !c.follows.Swap(true) {
		c.resumes.Store(withinPubSub("resubscribe"))
	}
	c.inbox.add(p)
	return len(p), nil
}

func (c *conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if c.spent.Load() {
		return 0, io.EOF
	}
	if c.handout.remains() {
		return c.handout.read(p), nil
	}
	for c.replies.Len() == 0 {
		if c.handout.startRepeat(c.subscriber.keys) {
			return c.handout.read(p), nil
		}
		if len(c.handout.doubted) == 0 {
			c.subscriber.mirrors.delivered()
		}
		if err := c.work(*c.deadline.Load()); err != nil {
			return 0, err
		}
	}
	if c.subscriber.active() && !c.over() && !c.midReply {
		c.handout.start(c.replies.next())
		return c.handout.read(p), nil
	}
	c.handout.doubted = nil // These replies may hold newer states.
	n, err := c.replies.Read(p)
	c.midReply = c.replies.Len() > 0
	c.spent.Store(c.over() && c.replies.Len() == 0 && c.inbox.peek() == nil)
	return n, err
}

// over reports whether the client should connect anew, which may also give it a newer password.
func (c *conn) over() bool {
	return c.session.held() == "" && (c.session.over || c.loginRefused())
}

func (c *conn) loginRefused() bool {
	return c.courier.link.loginRefused || c.subscriber.link.loginRefused
}

// work answers the next commands, or waits a while for a command or a message.
func (c *conn) work(deadline time.Time) error {
	switch head := c.inbox.peek(); {
	case head.isSubscription() && c.session.held() != "":
		c.spent.Store(true)
		return errors.New(c.session.held()) // After a reply, go-redis would not subscribe again.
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
		if head.lower(0) == "psubscribe" && c.resumes.Swap(false) {
			c.replies.WriteString(c.subscriber.resume(&c.session.nodes.estate, head[1:]))
		}
		c.notePatterns(head)
		c.replies.WriteString(c.subscriber.run(c.inbox.take()))
		return
	}
	if c.session.lacks(head) {
		c.learn(deadline)
	}
	if c.session.mustTryRight(head) {
		c.tryRight(head.nameWithSource(), deadline)
	}
	if deadline.IsZero() && c.overdue {
		deadline = time.Now()
	}
	batch := c.session.nextBatch()
	if set, later := c.deadline.Load(), c.courier.deliver(batch, deadline); set.Equal(deadline) {
		c.deadline.CompareAndSwap(set, &later)
	}
	c.session.unread.note(batch, c.inbox.length())
	c.overdue = c.courier.lapsed && c.inbox.peek() != nil
	for _, call := range batch {
		c.replies.WriteString(call.reply)
	}
}

// learn asks for the catalog.
func (c *conn) learn(deadline time.Time) {
	catalog := &c.session.nodes.catalog
	question := catalog.newCall(command{"COMMAND"})
	c.courier.deliver([]*call{question}, deadline)
	if text := errorOf(question.reply); text != "" {
		c.session.failure.Store(&text)
	} else {
		catalog.learn(question.reply, c.courier.link.release)
	}
}

// tryRight runs an empty script.
func (c *conn) tryRight(name string, deadline time.Time) {
	question := c.session.nodes.catalog.newCall(command{name, "", "0"})
	c.courier.deliver([]*call{question}, deadline)
	if text := errorOf(question.reply); question.served {
		c.session.denied[name] = hasCode(text, "NOPERM")
	} else {
		c.session.failure.Store(&text)
	}
}

// SetReadDeadline sets when the commands that are owed get an error for their reply.
func (c *conn) SetReadDeadline(t time.Time) error {
	c.deadline.Store(&t)
	c.inbox.signal()
	return nil
}

// SetDeadline is called only as the pool hands the connection out. go-redis sends no UNWATCH after
// a WATCH that was refused, and the refusal must not abort the next caller's transaction.
func (c *conn) SetDeadline(t time.Time) error {
	c.session.watchRefused.Store(false)
	c.session.failure.Store(nil)
	return c.SetReadDeadline(t)
}

// SyscallConn is how the pool checks a connection. One that is spent would give its next command a bare EOF.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	if c.spent.Load() || c.hooked && c.hasLostItsNode() {
		return nil, io.EOF
	}
	return noDescriptor{}, nil
}

// hasLostItsNode reports whether that has hung up on an idle connection, as it does when the password is retired.
func (c *conn) hasLostItsNode() bool {
	if !c.reading.TryLock() {
		return false
	}
	defer c.reading.Unlock()
	wire := c.courier.link.wire
	return wire != nil && c.replies.Len() == 0 && c.inbox.peek() == nil && hasHungUp(wire.Conn)
}

type noDescriptor struct{}

func (noDescriptor) Control(func(uintptr)) error    { return errors.ErrUnsupported }
func (noDescriptor) Read(func(uintptr) bool) error  { return nil }
func (noDescriptor) Write(func(uintptr) bool) error { return errors.ErrUnsupported }

func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return c.local }
func (c *conn) RemoteAddr() net.Addr             { return c.remote }

func (c *conn) Close() error {
	c.close()
	if c.follows.Swap(false) && !withinPubSub("Close") {
		c.reading.Lock()
		defer c.reading.Unlock()
		c.spent.Store(true)
		c.bequeath()
	}
	return nil
}
