package transport

import (
	"errors"
	"net"
	"sync/atomic"

	"github.com/regrid/regrid/internal/poll"
)

const (
	// ReadSize is the most that a step should read from one link, and maxWrite the most
	// that it writes to one at a time. So a huge frame cannot keep the core waiting.
	ReadSize = 1 << 20
	maxWrite = 2 << 20
	// maxBacklog bounds the bytes that wait for one peer, not counting the largest
	// frame among them. A peer that falls further behind loses its link.
	maxBacklog = 64 << 20
	// jamBacklog is where the core is asked to hold large operations back.
	jamBacklog = 256 << 10
)

var errBacklog = errors.New("the peer does not read what it is sent")

// link is one connection whose handshake is done, and its poll.Handler.
type link struct {
	transport *Transport
	peer      hello
	addr      net.Addr
	// dialled is set if this node opened the connection.
	dialled bool
	silence silence
	// cause is why the link ended. Transport.mu guards it.
	cause error

	// The rest belongs to the driver of the core.
	socket *poll.Socket
	// input grows only as bytes arrive, so that a claimed length costs nothing. fresh
	// says that it has grown since the last delivery.
	input []byte
	fresh bool
	// output[sent:] waits for the kernel. Meanwhile the link is behind, and largest is
	// the largest frame since that began.
	output        []byte
	sent, largest int
	behind        bool
}

func (t *Transport) newLink(c poll.Conn, peer hello, dialled bool) (l *link, err error) {
	l = &link{transport: t, peer: peer, addr: c.RemoteAddr(), dialled: dialled}
	l.socket, err = c.Detach(linkDescriptors())
	return l, err
}

// fail ends the link at once. Only the driver may call it.
func (l *link) fail(cause error) {
	l.socket.Abort()
	l.transport.end(l, cause)
}

func (l *link) send(frame []byte) error {
	if len(frame) > MaxFrame {
		return errFrameSize
	}
	if !l.behind {
		l.largest = 0
	}
	l.largest = max(l.largest, len(frame))
	if len(l.output)-l.sent+len(frame)-l.largest > maxBacklog {
		return errBacklog
	}
	l.silence.spoke.Store(true)
	if l.output = appendFrame(l.output, frame); l.behind {
		return nil
	}
	return l.flush()
}

func (l *link) jammed() bool { return len(l.output)-l.sent >= jamBacklog }

// flush writes once. Usually the kernel takes all there is.
func (l *link) flush() error {
	n, full, err := l.socket.Write(l.output[l.sent:min(l.sent+maxWrite, len(l.output))])
	if err != nil {
		return err
	}
	// Moving the rest down only once half is spent keeps the cost of a byte constant.
	if l.sent += n; 2*l.sent >= len(l.output) {
		l.output, l.sent = without(l.output, l.sent), 0
	}
	l.behind = full || len(l.output) > 0
	return l.socket.Watch(true, l.behind)
}

func (l *link) Writable() {
	if err := l.flush(); err != nil {
		l.fail(err)
	}
}

// Received notes any byte as a sign of life, so that a huge frame is not silence.
func (l *link) Received(data []byte) {
	l.silence.heard.Store(true)
	l.transport.receivedBytes.Add(uint64(len(data)))
	l.input = append(withRoom(l.input, len(data)), data...)
	if !l.fresh {
		l.fresh = true
		l.transport.taken = append(l.transport.taken, event{linkData, l})
	}
}

func (l *link) Ended(err error) { l.fail(err) }

// deliver passes on the frames that are whole.
func (l *link) deliver(use func(frame []byte) error) error {
	rest, err := cutFrames(l.input, use)
	l.input, l.fresh = without(l.input, len(l.input)-len(rest)), false
	return err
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
