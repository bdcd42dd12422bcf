package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/resp"
)

const (
	// patience is how long a client waits for a reply before it hangs up. It is
	// well beyond the promised second, so that a late reply is still checked.
	patience = 2 * time.Second
	// watchInterval is how often an idle reader looks at the clock.
	watchInterval = 100 * time.Millisecond
)

// conn is a client connection on which any number of callers may pipeline.
type conn struct {
	endpoint *Endpoint
	socket   net.Conn
	id       uint32
	wake     chan struct{}
	ended    atomic.Bool

	mu      sync.Mutex
	seq     uint32
	unsent  []byte
	waiting []*call
}

func dial(ctx context.Context, e *Endpoint) (*conn, error) {
	socket, replies, err := e.open(ctx)
	if err != nil {
		return nil, err
	}
	c := &conn{endpoint: e, socket: socket, id: e.load.nextConn.Add(1), wake: make(chan struct{}, 1)}
	go c.write()
	go c.read(replies)
	return c, nil
}

// open connects and logs in.
func (e *Endpoint) open(ctx context.Context) (net.Conn, *resp.Reader, error) {
	target := e.load.config.Target
	socket, err := target.Dial(ctx, e.addr)
	if err != nil {
		return nil, nil, err
	}
	replies := resp.NewReader(socket)
	if target.Password != "" {
		if err := logIn(socket, replies, target.Login()); err != nil {
			return nil, nil, errors.Join(err, socket.Close())
		}
	}
	return socket, replies, nil
}

func logIn(socket net.Conn, replies *resp.Reader, login []string) error {
	if err := socket.SetReadDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	if _, err := socket.Write(resp.AppendCommand(nil, login...)); err != nil {
		return err
	}
	reply, err := replies.Read()
	return errors.Join(err, reply.Err(), socket.SetReadDeadline(time.Time{}))
}

// send queues the calls in order. Each is finished exactly once, as lost if
// need be.
func (c *conn) send(calls ...*call) {
	l := c.endpoint.load
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range calls {
		c.seq++
		call.Call, call.Conn, call.Seq, call.Node = l.Now(), c.id, c.seq, c.endpoint.number
		call.queued = 0
		call.done.Add(1)
		if c.ended.Load() {
			call.finish(history.Answer{Outcome: history.Refused}, call.Call) // It never left.
			continue
		}
		c.unsent, c.waiting = call.appendTo(c.unsent), append(c.waiting, call)
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
}

func (c *conn) write() {
	var batch []byte
	for range c.wake {
		c.mu.Lock()
		batch, c.unsent = c.unsent, batch[:0]
		c.mu.Unlock()
		if _, err := c.socket.Write(batch); err != nil {
			return // The reader still takes the replies that have come.
		}
	}
}

func (c *conn) read(replies *resp.Reader) {
	defer c.end()
	for {
		if replies.Buffered() == 0 {
			c.watch()
		}
		reply, err := replies.Read()
		switch {
		case err == nil:
			if !c.deliver(reply) {
				return
			}
		case !errors.Is(err, os.ErrDeadlineExceeded) || c.hopeless():
			return
		default:
			c.watch()
		}
	}
}

// watch ignores a failure, which the next read meets too.
func (c *conn) watch() { _ = c.socket.SetReadDeadline(time.Now().Add(watchInterval)) }

func (c *conn) hopeless() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting) == 0 {
		return c.endpoint.removed.Load()
	}
	return c.endpoint.load.Now()-c.waiting[0].Call > patience
}

func (c *conn) deliver(reply resp.Value) bool {
	l := c.endpoint.load
	c.mu.Lock()
	if len(c.waiting) == 0 {
		c.mu.Unlock()
		if reply.Err() == nil { // A node may say why it is about to hang up.
			l.Breach(c.endpoint.addr + " sent a reply that nobody asked for: " + reply.String())
		}
		return false
	}
	call := c.waiting[0]
	if call.queued < call.preamble() {
		call.queued++
		c.mu.Unlock()
		l.judgeQueued(c.endpoint.addr, call, reply)
		return true
	}
	c.waiting = c.waiting[1:]
	c.mu.Unlock()

	call.finish(c.endpoint.judge(call, reply))
	return true
}

// judgeQueued is for a reply that comes before that to a call's EXEC.
func (l *Load) judgeQueued(server string, call *call, reply resp.Value) {
	if reply.Kind != resp.Simple && reply.Kind != resp.Error {
		l.Breach(fmt.Sprintf("%s ran a command on %s before its EXEC: %.200s", server, call.key, reply))
	}
}

// judge reads a node's reply as it comes, and tallies it.
func (e *Endpoint) judge(call *call, reply resp.Value) (history.Answer, time.Duration) {
	l := e.load
	answer, err := call.parse(reply, l.config.WrongClocks)
	if codeOf(reply) == "OOM" && call.Kind != history.Get && l.Full.touches(call.Call) {
		answer, err = history.Answer{Outcome: history.Refused}, nil
	}
	call.garbled = err != nil
	if call.garbled {
		l.Breach(e.addr + ": " + err.Error())
	}
	now := l.Now()
	l.observe(e, call, answer.Outcome, reply.Bytes, now)
	return answer, now
}

func (c *conn) end() {
	c.socket.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended.Store(true)
	close(c.wake)
	l := c.endpoint.load
	for _, call := range c.waiting {
		l.observe(c.endpoint, call, history.Lost, []byte("no reply"), l.Now())
		call.finish(history.Answer{Outcome: history.Lost}, l.Now())
	}
	c.waiting = nil
}
