package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// maxBacklog bounds the bytes that wait for one peer, not counting the largest
	// frame among them. A peer that falls further behind loses its link.
	maxBacklog = 64 << 20
	// maxDirectWrite is the most that the driver of the core writes itself. The
	// kernel's copy of more would take longer than a hand-off.
	maxDirectWrite = 128 << 10
	// maxRead keeps one call of readNow short.
	maxRead = 1 << 20
)

var errBacklog = errors.New("the peer does not read what it is sent")

// socket is a TCP connection whose writes, after queueWrites, never block. It
// lies beneath TLS, so that both kinds of link share one path.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
	// These method values are made once, to spare an allocation at each call.
	tryReadFunc, tryWriteFunc func(fd uintptr) bool
	// reading carries the argument and the results of tryRead.
	reading struct {
		into []byte
		n    int
		err  error
	}

	mu       sync.Mutex
	queueing bool
	queue    []byte
	// draining is set while a goroutine writes what the kernel would not take at
	// once. It has inFlight bytes in hand; largest is the largest frame since it began.
	draining          bool
	inFlight, largest int
}

func newSocket(conn *net.TCPConn) (*socket, error) {
	raw, err := conn.SyscallConn()
	s := &socket{TCPConn: conn, raw: raw}
	s.tryReadFunc, s.tryWriteFunc = s.tryRead, s.tryWrite
	return s, err
}

// queueWrites ends the handshake, and its deadline. It must not overlap a Write.
func (s *socket) queueWrites() {
	s.queueing = true
	_ = s.SetDeadline(time.Time{}) // fails only if closed, which the reader notices
}

// abort closes the socket with a reset, so that the kernel does not go on
// retransmitting frames that no one is waiting for.
func (s *socket) abort() {
	_ = s.SetLinger(0)
	s.Close()
}

// reserve makes room for a frame, or refuses it.
func (s *socket) reserve(size int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.draining {
		s.largest = 0
	}
	s.largest = max(s.largest, size)
	if s.inFlight+len(s.queue)+size-s.largest > maxBacklog {
		return errBacklog
	}
	s.queue = withRoom(s.queue, size)
	return nil
}

func (s *socket) Write(p []byte) (int, error) {
	if !s.queueing {
		return s.TCPConn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(withRoom(s.queue, len(p)), p...)
	return len(p), nil
}

// flush starts the queue on its way. Usually the kernel takes it all at once,
// and no other goroutine is involved.
func (s *socket) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining {
		return
	}
	if len(s.queue) <= maxDirectWrite {
		_ = s.raw.Write(s.tryWriteFunc) // drain meets any error again, and acts on it
	}
	if len(s.queue) > 0 {
		s.draining = true
		go s.drain()
	}
}

func (s *socket) tryWrite(fd uintptr) (done bool) {
	switch n, _ := writeNow(fd, s.queue); {
	case n == len(s.queue):
		s.queue = recycled(s.queue)
	case n > 0:
		s.queue = s.queue[:copy(s.queue, s.queue[n:])]
	}
	return true
}

// Read is that of net.Conn, but by way of readNow.
func (s *socket) Read(p []byte) (int, error) {
	if !s.queueing || len(p) == 0 {
		return s.TCPConn.Read(p)
	}
	r := &s.reading
	r.into = p[:min(len(p), maxRead)]
	err := s.raw.Read(s.tryReadFunc)
	r.into = nil
	switch {
	case err != nil:
		return 0, err
	case r.err != nil:
		return 0, os.NewSyscallError("read", r.err)
	case r.n == 0:
		return 0, io.EOF
	}
	return r.n, nil
}

func (s *socket) tryRead(fd uintptr) (done bool) {
	r := &s.reading
	r.n, r.err = readNow(fd, r.into)
	return !errors.Is(r.err, syscall.EAGAIN)
}

func (s *socket) drain() {
	for batch := s.swap(nil); batch != nil; batch = s.swap(batch) {
		if _, err := s.TCPConn.Write(batch); err != nil {
			s.abort()
			return
		}
	}
}

// swap trades a written buffer for the queue, or ends the draining.
func (s *socket) swap(written []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	batch := s.queue
	s.queue, s.inFlight = recycled(written), len(batch)
	if len(batch) == 0 {
		s.draining = false
		return nil
	}
	return batch
}
