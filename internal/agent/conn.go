package agent

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/hangup"
	"github.com/regrid/regrid/internal/session"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// Many clients write a whole pipeline before they read, so commands are taken in while replies wait: up to MaxBacklog
	// from one client, while all together have under MaxBacklogs. Beyond that only the next command is.
	MaxBacklog, MaxBacklogs = 64 << 20, 256 << 20
	// A client that is held back and takes no reply for JamTime is waiting for the agent in turn, and is closed.
	JamTime = 10 * time.Second

	// A connection reads firstRead bytes at a time, and up to largestRead once it has filled those.
	firstRead, largestRead = 4 << 10, 128 << 10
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
}

func (a *Agent) serve(socket net.Conn) {
	c := &conn{agent: a, socket: newSocket(socket), hungUp: hangup.Of(socket)}
	c.life, c.end = context.WithCancel(a.life)
	c.session = a.config.Hub.Open(c.life, c.hungUp)
	defer context.AfterFunc(a.stopping, c.session.Drain)()
	defer context.AfterFunc(c.life, func() { _ = socket.SetWriteDeadline(time.Now().Add(lastWords)) })() // or it is closed
	read := make(chan struct{})
	go func() {
		defer close(read)
		c.read()
	}()
	c.answer()
	c.end()
	_ = socket.Close() // nothing more can be done
	<-read
	c.session.Close()
}

func (c *conn) read() {
	defer c.end()
	for buffer := make([]byte, firstRead); c.awaitRoom(); {
		n, err := c.socket.receive(buffer, c.session.Write)
		if err != nil {
			return
		}
		if n == len(buffer) && n < largestRead {
			buffer = make([]byte, 2*n)
		}
	}
}

func (c *conn) hasRoom() bool {
	size, starved := c.session.Backlog()
	return starved || size < MaxBacklog && c.agent.config.Hub.Stats.Backlog.Load() < MaxBacklogs
}

// awaitRoom reports false if the connection is over.
func (c *conn) awaitRoom() bool {
	writes, since := c.writes.Load(), time.Time{}
	for {
		if c.hasRoom() {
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
	for {
		var err error
		if replies, err = c.session.Next(replies[:0]); err != nil {
			return
		}
		rest := replies
		if c.session.IsBarring() {
			rest = c.endBar(replies)
		}
		if c.write(rest) != nil {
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
