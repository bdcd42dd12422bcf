package agent

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/hangup"
	"github.com/regrid/regrid/internal/session"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// A client that is held back and takes no reply for JamTime is waiting for the agent in turn, and is closed.
	JamTime = 10 * time.Second

	// A connection reads firstRead bytes at a time, and up to largestRead once it has filled those.
	firstRead, largestRead = socketRoom, 128 << 10
	// keptReplies is the most room for replies that a connection keeps, and writeSize the most that one write takes.
	keptReplies, writeSize = 256 << 10, 256 << 10
	// roomCheck is how often a client that is held back is looked at.
	roomCheck = 2 * time.Millisecond
)

// conn joins a client's socket to its session. One goroutine reads, and another answers.
type conn struct {
	agent   *Agent
	socket  *socket
	session *session.Session
	life    context.Context
	end     context.CancelFunc
	// hungUp matters after the agent has been frozen: the client may have given its commands up, and sent them again.
	hungUp func() bool
	// writes rises at the start and at the end of each write.
	writes atomic.Uint64
	// came is signalled after each read.
	came    chan struct{}
	running sync.WaitGroup
}

func (a *Agent) serve(socket net.Conn) {
	c := &conn{agent: a, socket: newSocket(socket), hungUp: hangup.Of(socket), came: make(chan struct{}, 1)}
	c.life, c.end = context.WithCancel(a.life)
	c.session = a.config.Hub.Open(c.life, func() bool { return c.socket.isClosing() || c.hungUp() })
	defer context.AfterFunc(a.stopping, c.session.Drain)()
	defer context.AfterFunc(c.life, func() { _ = socket.SetWriteDeadline(time.Now().Add(lastWords)) })() // or it is closed
	c.running.Go(c.read)
	c.answer()
	c.end()
	_ = socket.Close() // nothing more can be done
	c.running.Wait()
	if c.session.Bars().IsStuck() {
		a.config.Log.Warn("closed a client whose writes were refused, since it was not seen to read an earlier error")
	}
	c.session.Close()
}

func (c *conn) read() {
	defer c.end()
	for buffer := make([]byte, firstRead); c.awaitRoom(); {
		n, err := c.socket.receive(buffer, c.session.Write)
		if err != nil {
			return
		}
		wait.Signal(c.came)
		if n == len(buffer) && n < largestRead && c.session.IsAdmitted() {
			buffer = make([]byte, 2*n)
		}
	}
}

// awaitRoom reports false if the connection is over.
func (c *conn) awaitRoom() bool {
	writes, since := c.writes.Load(), time.Time{}
	for {
		if c.session.HasRoom() {
			return true
		}
		if now := c.writes.Load(); now != writes || now%2 == 0 || since.IsZero() {
			writes, since = now, time.Now()
		}
		if time.Since(since) > JamTime {
			c.agent.jammed.Add(1)
			size, _ := c.session.Backlog()
			c.agent.config.Log.Warn("closing a client that writes commands and reads no replies", "waiting", size)
			return false
		}
		if c.hungUp() || !wait.For(c.life, roomCheck) {
			return false
		}
	}
}

func (c *conn) answer() {
	var replies []byte
	lookout := &lookout{conn: c, news: make(chan struct{}, 1)}
	for {
		var err error
		if replies, err = c.session.Next(replies[:0]); err != nil {
			return
		}
		c.socket.fillEarly(c.session.Subscribed())
		if lookout.write(replies) != nil {
			return
		}
		if cap(replies) > keptReplies {
			replies = nil
		}
	}
}

func (c *conn) write(replies []byte) error {
	for part := range slices.Chunk(replies, writeSize) {
		c.writes.Add(1)
		_, err := c.socket.Write(part)
		if c.writes.Add(1); err != nil {
			return err
		}
	}
	return nil
}
