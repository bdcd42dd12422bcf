package front

import (
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// goroutineReadSize is small, because each connection has a buffer of its own.
const goroutineReadSize = 4 << 10

// goroutinePoller is the poller for systems without epoll. Each socket has one
// goroutine that reads and one that writes, and they bring events to the loop
// themselves.
type goroutinePoller struct {
	loop  *loop
	woken chan struct{}
}

func newGoroutinePoller(l *loop) (poller, error) {
	return &goroutinePoller{loop: l, woken: make(chan struct{}, 1)}, nil
}

func (p *goroutinePoller) adopt(conn net.Conn, s *session) (socket, error) {
	g := &goroutineSocket{conn: conn, loop: p.loop, session: s, wantInput: true}
	g.mayRead.L, g.mayWrite.L = &g.mu, &g.mu
	go g.readAll()
	go g.writeAll()
	return g, nil
}

func (p *goroutinePoller) wait(maySleep bool) {
	if maySleep {
		<-p.woken
	}
}

func (p *goroutinePoller) wake() {
	select {
	case p.woken <- struct{}{}:
	default:
	}
}

func (p *goroutinePoller) dispatch() {}
func (p *goroutinePoller) close()    {}

type goroutineSocket struct {
	conn    net.Conn
	loop    *loop
	session *session

	mu                sync.Mutex
	mayRead, mayWrite sync.Cond
	output            []byte // taken by write, and not yet by writeAll
	wantInput, full   bool
	finished, closed  bool
}

func (g *goroutineSocket) readAll() {
	buf := make([]byte, goroutineReadSize)
	for g.awaitTurn() {
		n, err := g.conn.Read(buf)
		g.loop.do(func() {
			g.session.received(buf[:n])
			if errors.Is(err, io.EOF) {
				g.session.ended()
			} else if err != nil {
				g.session.close()
			}
		})
		if err != nil {
			return
		}
	}
}

func (g *goroutineSocket) awaitTurn() (open bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for !g.wantInput && !g.closed {
		g.mayRead.Wait()
	}
	return !g.closed
}

// writeAll owns the closing of conn, so that the last replies go out first.
func (g *goroutineSocket) writeAll() {
	defer g.conn.Close()
	var buf []byte
	for {
		var wasFull bool
		if buf, wasFull = g.awaitOutput(reuse(buf, goroutineReadSize)); len(buf) == 0 {
			break
		}
		if _, err := g.conn.Write(buf); err != nil {
			g.loop.do(g.session.close)
			return
		}
		if wasFull {
			g.loop.do(g.session.writable)
		}
	}
	if tcp, ok := g.conn.(*net.TCPConn); ok {
		_ = tcp.CloseWrite() // if it fails, the reader fails too
	}
	g.awaitClose()
}

// awaitOutput swaps spare for the bytes to write. There are none at the end.
func (g *goroutineSocket) awaitOutput(spare []byte) (output []byte, wasFull bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(g.output) == 0 && !g.finished {
		g.mayWrite.Wait()
	}
	output, wasFull = g.output, g.full
	g.output, g.full = spare, false
	return output, wasFull
}

func (g *goroutineSocket) awaitClose() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for !g.closed {
		g.mayWrite.Wait()
	}
}

func (g *goroutineSocket) write(p []byte) (n int, full bool, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	n = min(len(p), writeSize-len(g.output))
	g.output = append(g.output, p[:n]...)
	g.full = g.full || n < len(p)
	g.mayWrite.Signal()
	return n, n < len(p), nil
}

func (g *goroutineSocket) watch(input, _ bool) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.wantInput = input
	g.mayRead.Signal()
	return nil
}

func (g *goroutineSocket) closeWrite() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.finished = true
	g.mayWrite.Signal()
}

func (g *goroutineSocket) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.finished, g.closed = true, true
	_ = g.conn.SetWriteDeadline(time.Now().Add(lingerTime)) // fails only if conn is closed already
	g.mayRead.Signal()
	g.mayWrite.Signal()
}
