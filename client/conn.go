package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// batchBytes ends a batch, so that a pile of large values is not copied at once.
	batchBytes = 64 << 10
	// directBytes fits in the smallest send buffer, so writing it to an idle socket cannot block.
	directBytes = 2 << 10
)

// conn is one pipelined connection. It takes calls from the moment it is made,
// and sends them once it is established. After a failure it is not used again.
type conn struct {
	node    *node
	life    context.Context
	close   context.CancelCauseFunc
	wake    chan struct{} // there is something to write
	heard   atomic.Uint64 // rises whenever bytes arrive
	greeted atomic.Bool
	// release is the node's. It is set before greeted.
	release int64
	// replacement is set if it was opened because the one before went silent.
	replacement bool

	// writing is held from taking a batch until it is written, and guards the batch.
	// The socket is set before greeted.
	writing sync.Mutex
	socket  net.Conn
	batch   []byte

	mu sync.Mutex
	// A call that is withdrawn leaves nil in its place.
	unsent fifo.Queue[*call]
	// sent has a place for each reply that the node owes.
	sent      fifo.Queue[*call]
	watchdog  watchdog
	stopwatch stopwatch
	context   sharedContext
	failure   error
	// used is set once a call has been sent.
	used bool
	// sinceNews counts the calls that were sent since the last question for news.
	sinceNews int
	linger    linger
}

func newConn(n *node, replacement bool) *conn {
	c := &conn{node: n, replacement: replacement, wake: make(chan struct{}, 1)}
	c.life, c.close = context.WithCancelCause(n.life)
	go c.run()
	return c
}

// exchange makes one attempt, and leaves its reply or failure in the call.
func (c *conn) exchange(ctx context.Context, call *call) {
	c.submit(call)
	c.await(ctx, call)
}

// await returns the next news of an attempt, which it ends if ctx does.
func (c *conn) await(ctx context.Context, call *call) news {
	if call.watched {
		return <-call.done
	}
	select {
	case got := <-call.done:
		return got
	case <-ctx.Done():
		c.abandon(call, ctx.Err())
		return ended
	}
}

// abandon ends an attempt whose end the caller has not yet heard of.
func (c *conn) abandon(call *call, err error) {
	c.withdraw(call, err)
	for <-call.done != ended {
	}
}

// submit starts an attempt. On an idle connection the caller writes it, which spares
// waking the writer; calls that come meanwhile form the writer's next batch.
func (c *conn) submit(call *call) {
	call.sent, call.pending, call.overdue = false, true, false
	if c.enqueue(call) {
		c.flush()
	}
}

// submitAll starts many attempts, whose contexts the connection does not watch.
func (c *conn) submitAll(calls []*call) {
	for _, call := range calls {
		call.sent, call.overdue, call.watched = false, false, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failure != nil {
		for _, call := range calls {
			call.finish(c.failure)
		}
		return
	}
	if !c.watchdog.running {
		c.startWatchdog()
	}
	for _, call := range calls {
		call.pending, call.place = true, c.unsent.Push(call)
	}
	wait.Signal(c.wake)
}

// enqueue reports whether it has taken c.writing for the caller.
func (c *conn) enqueue(call *call) (direct bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failure != nil {
		call.finish(c.failure)
		return false
	}
	call.watched = call.ctx != nil && c.watches(call.ctx)
	if !c.watchdog.running {
		c.startWatchdog()
		direct = len(call.prelude)+len(call.preamble)+len(call.body)+len(call.id) <= directBytes && c.greeted.Load() && c.writing.TryLock()
	}
	if direct {
		c.addToBatch(call)
		c.addRider()
		return true
	}
	if c.unsent.Len() == 0 {
		wait.Signal(c.wake)
	}
	call.place = c.unsent.Push(call)
	return false
}

// withdraw fails a call, unless it has just ended.
func (c *conn) withdraw(call *call, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !call.pending:
	case call.sent:
		c.sent.Take(call.place).finish(err)
	default:
		c.unsent.Take(call.place).finish(err)
	}
}

// evict fails every call. Replies that still arrive for them are dropped.
// The caller holds mu.
func (c *conn) evict(err error) {
	c.evictIf(err, func(*call) bool { return true })
}

func (c *conn) evictIf(err error, due func(*call) bool) {
	for place := range c.places {
		if call := *place; call != nil && due(call) {
			*place = nil
			call.finish(err)
		}
	}
}

// places lists those of the calls in both queues, oldest first. The caller holds mu.
func (c *conn) places(yield func(**call) bool) {
	for _, queue := range [...]*fifo.Queue[*call]{&c.sent, &c.unsent} {
		for i := range queue.Len() {
			if !yield(queue.Nth(i)) {
				return
			}
		}
	}
}

func (c *conn) run() {
	c.close(c.node.unavailable(c.serve()))
	err := context.Cause(c.life)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !errors.Is(err, errRetired) && !c.watchdog.replaced {
		c.node.lost()
	}
	if c.context.stop != nil {
		c.context.stop()
	}
	c.linger.stop()
	c.failure = err
	c.evict(err)
}

func (c *conn) serve() error {
	socket, err := c.node.open(c.life)
	if err != nil {
		return err
	}
	c.heard.Add(1)
	reader := resp.NewReader(listener{socket, &c.heard})
	if err := c.greet(socket, reader); err != nil {
		return err
	}
	c.socket = socket
	c.greeted.Store(true)
	if c.node.owed.Load() == nil {
		c.node.answered()
	}
	go c.write()
	c.startLingering()
	err = c.read(reader)
	if !errors.Is(context.Cause(c.life), errIdle) {
		c.node.client.catalogs.partings.Add(1)
	}
	return err
}

// open returns a connection that closes when life ends.
func (n *node) open(life context.Context) (net.Conn, error) {
	dial := n.client.config.dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	dialling, stop := context.WithTimeout(life, routing.ConnectTimeout)
	defer stop()
	raw, err := dial(dialling, "tcp", n.addr)
	if err != nil {
		return nil, err
	}
	// Closing beneath TLS cannot block on a frozen peer.
	context.AfterFunc(life, func() { _ = raw.Close() })
	return n.secure(raw), nil
}

func (n *node) secure(raw net.Conn) net.Conn {
	config := n.client.config.TLS
	if config == nil {
		return raw
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(n.addr) // it was just dialled
	}
	return tls.Client(raw, config)
}

func (c *conn) greet(socket net.Conn, reader *resp.Reader) (err error) {
	timer := time.AfterFunc(routing.ConnectTimeout, c.giveUpGreeting)
	defer timer.Stop()
	c.release, err = c.node.greet(c.life, socket, reader)
	return err
}

// write sends what is waiting, with no timer.
func (c *conn) write() {
	for {
		select {
		case <-c.wake:
		case <-c.life.Done():
			return
		}
		// Callers that one read has woken get to queue their next calls.
		runtime.Gosched()
		c.writing.Lock()
		c.fillBatch()
		c.flush()
	}
}

func (c *conn) fillBatch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for now := time.Since(c.node.client.born); c.unsent.Len() > 0 && len(c.batch) < batchBytes; {
		switch call := c.unsent.Pop(); {
		case call == nil:
		case call.isLate(now):
			call.finish(c.node.unavailable(errUnsent))
		default:
			c.addToBatch(call)
		}
	}
	if len(c.batch) > 0 {
		c.addRider()
	}
	if c.unsent.Len() > 0 {
		wait.Signal(c.wake)
	}
}

// addToBatch needs both locks.
func (c *conn) addToBatch(call *call) {
	if c.sent.Len() == 0 || call.hold > 0 {
		c.watchdog.hold = call.hold
	}
	if call.refusedStep = nil; call.preludes+call.queued > 0 && call.form != resolve {
		c.batch = append(append(c.batch, call.prelude...), call.preamble...)
		for range call.preludes + call.queued {
			c.sent.Push(nil)
		}
	}
	c.batch = call.appendTo(c.batch)
	c.used = true
	c.sinceNews++
	c.timeCall(call)
	call.sent, call.place = true, c.sent.Push(call)
}

// addRider ends the batch with the client's question for news, if one is due. It needs both locks.
func (c *conn) addRider() {
	client := c.node.client
	if client.rider.Load() == nil || c.watchdog.hold > 0 || c.sinceNews < client.routes.Load().table.NewsCalls() {
		return
	}
	if rider := client.rider.Swap(nil); rider != nil {
		c.addToBatch(rider)
		rider.pending, c.sinceNews = true, 0
	}
}

// flush writes the batch, and releases c.writing.
func (c *conn) flush() {
	defer c.writing.Unlock()
	if _, err := c.socket.Write(c.batch); err != nil {
		c.close(c.node.unavailable(err))
	}
	c.batch = c.batch[:0]
	if cap(c.batch) > keptBuffer {
		c.batch = nil
	}
}

func (c *conn) read(reader *resp.Reader) error {
	for {
		reply, err := reader.Read()
		if err != nil {
			return err
		}
		c.node.answered()
		if !c.deliver(reply, reader.Encoded()) {
			return fmt.Errorf("a reply to no command: %.100s", reply)
		}
	}
}

func (c *conn) deliver(reply resp.Value, encoded []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sent.Len() == 0 {
		return false
	}
	c.timeReply(len(encoded))
	c.watchdog.replaced = c.watchdog.replaced && !c.node.reinstate(c)
	if call := c.sent.Pop(); call != nil {
		call.receive(reply, encoded)
	} else if reply.Kind == resp.Error {
		c.noteRefusedStep(reply)
	}
	c.stopWatchdogIfIdle()
	return true
}

// listener notes that bytes arrive, so that a long reply is not taken for silence.
type listener struct {
	source io.Reader
	heard  *atomic.Uint64
}

func (l listener) Read(p []byte) (int, error) {
	n, err := l.source.Read(p)
	l.heard.Add(1)
	return n, err
}
