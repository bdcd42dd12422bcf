package transport

import (
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
)

const (
	// receiveBuffers bound a link's receive queue. When the core has them all,
	// the reader waits, and TCP holds the sender back.
	receiveBuffers = 6
	// recordSize is the most that one TLS record holds.
	recordSize = 16 << 10
)

// link is one connection whose handshake is done.
type link struct {
	peer   hello
	socket *socket
	// stream is socket, or TLS on top of it.
	stream net.Conn
	// dialled is set if this node opened the connection.
	dialled bool
	silence silence
	buffers chan []byte

	// These belong to the driver of the core.
	head     []byte
	rejected bool

	closeOnce sync.Once
	closed    chan struct{}
	cause     error // set before closed is closed
}

func newLink(c connection, peer hello, dialled bool) *link {
	c.socket.queueWrites()
	l := &link{
		peer: peer, socket: c.socket, stream: c.Conn, dialled: dialled,
		buffers: make(chan []byte, receiveBuffers), closed: make(chan struct{}),
	}
	for range receiveBuffers - 1 { // the reader starts with the last
		l.buffers <- nil
	}
	return l
}

// close makes the reader stop, which then reports the link's end.
func (l *link) close(cause error) {
	l.closeOnce.Do(func() {
		l.cause = cause
		close(l.closed)
		l.socket.abort()
	})
}

func (l *link) send(frame []byte) error {
	if len(frame) > MaxFrame {
		return errFrameSize
	}
	if err := l.socket.reserve(headerSize + len(frame)); err != nil {
		return err
	}
	l.silence.spoke.Store(true)
	// The length shares a TLS record with the start of the frame.
	split := min(len(frame), recordSize-headerSize)
	l.head = append(binary.BigEndian.AppendUint32(l.head[:0], uint32(len(frame))), frame[:split]...)
	if _, err := l.stream.Write(l.head); err != nil {
		return err
	}
	if split < len(frame) {
		if _, err := l.stream.Write(frame[split:]); err != nil {
			return err
		}
	}
	l.socket.flush()
	return nil
}

// Read notes any byte as a sign of life, so that a huge frame is not silence.
func (l *link) Read(p []byte) (int, error) {
	n, err := l.stream.Read(p)
	l.silence.heard.Store(true)
	return n, err
}

// receive posts chunks until the link ends. Each one's buffer comes back
// through deliver.
func (l *link) receive(post func(chunk)) error {
	var buf []byte
	for {
		c, rest, err := readChunk(l, buf)
		if err != nil {
			return err
		}
		select {
		case buf = <-l.buffers:
		case <-l.closed:
			return l.cause
		}
		buf = append(withRoom(buf, len(rest)), rest...)
		post(c)
	}
}

func (l *link) deliver(c chunk, h Handler) {
	for rest := c; len(rest) > 0 && !l.rejected; {
		var frame []byte
		frame, rest = rest.cut()
		if err := h.Receive(l.peer.id, frame); err != nil {
			l.rejected = true
			l.close(fmt.Errorf("bad frame: %w", err))
		}
	}
	l.buffers <- recycled(c)
}

// silence counts the ticks for which a link has been quiet.
type silence struct {
	heard, spoke atomic.Bool

	// Transport.mu guards the rest.
	age, sinceHeard, waited int
	asked                   bool
}

// tick returns the ticks since the peer was last heard or, if that is later,
// since the first frame that it has not answered. So an idle link is not closed
// just behind a request.
func (s *silence) tick() int {
	s.age++
	s.sinceHeard++
	s.waited++
	spoke := s.spoke.Swap(false)
	switch {
	case s.heard.Swap(false):
		s.sinceHeard, s.waited, s.asked = 0, 0, false
	case spoke && !s.asked:
		s.waited, s.asked = 0, true
	}
	return s.waited
}
