package transport

import (
	"net"
	"sync/atomic"

	"github.com/regrid/regrid/internal/poll"
	frames "github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/lane"
	"github.com/regrid/regrid/internal/server/generation"
	"github.com/regrid/regrid/internal/server/scratch"
	"github.com/regrid/regrid/internal/spin"
)

const (
	// maxUndelivered is how far a link is read ahead of the engine.
	maxUndelivered = 1 << 20
	// maxWrite is the most that is written at a time, so that a huge frame keeps no worker for long.
	maxWrite = 2 << 20
)

// link is one connection whose handshake is done, and its poll.Handler. Workers read and
// write it, and the core only takes and leaves buffers.
type link struct {
	transport *Transport
	peer      hello
	addr      net.Addr
	socket    *poll.Socket
	// dialled is set if this node opened the connection.
	dialled bool
	silence silence
	// cause is why the link ended. Transport.mu guards it.
	cause error

	// undelivered is the bytes that await Deliver or are held, and backlog those that await the kernel.
	undelivered, backlog atomic.Int64
	// reads counts the bytes that have come. The port has in told the count that its Handler knows of.
	reads atomic.Uint64
	told  uint64
	// behind is set while a write has left something over.
	behind atomic.Bool

	// refused is set by the port after a frame that the core could not read.
	refused bool

	mu spin.Mutex
	// queued is the frames that no worker has taken yet. largest is the largest since there was no backlog.
	queued  scratch.Buffer
	largest int
	// made is when the last of them was queued.
	made generation.Stamp

	// The socket's lock guards the rest.
	worker *poll.Worker
	// input is the start of a frame. It grows only as bytes arrive, so that a claimed
	// length costs nothing.
	input scratch.Buffer
	// output.Bytes[sent:] waits for the kernel.
	output scratch.Buffer
	sent   int
}

func (t *Transport) newLink(c poll.Conn, peer hello, dialled bool) (l *link, err error) {
	l = &link{transport: t, peer: peer, addr: c.RemoteAddr(), dialled: dialled}
	l.socket, err = c.Detach(linkDescriptors())
	return l, err
}

// send leaves a copy of frame for a worker to write.
func (l *link) send(frame []byte) error {
	if len(frame) > MaxFrame {
		return errFrameSize
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	backlog := int(l.backlog.Load())
	if backlog == 0 {
		l.largest = 0
	}
	l.largest = max(l.largest, len(frame))
	if backlog+len(frame)-l.largest > int(l.transport.backlogLimit.Load()) {
		return lane.ErrBacklog
	}
	if !frames.AsksNothing(frame) {
		l.silence.spoke.Store(true)
	}
	l.made = l.transport.config.Guard.Now()
	size := appendFrame(&l.queued, frame)
	l.backlog.Add(int64(size))
	l.transport.sentBytes.Add(uint64(size))
	return nil
}

func (l *link) jammed() bool { return l.behind.Load() && l.backlog.Load() >= lane.JamBacklog }

func (l *link) Begin(w *poll.Worker) { l.worker = w }

// Received notes any byte as a sign of life, so that a huge frame is not silence.
func (l *link) Received(data []byte) {
	l.silence.heard.Store(true)
	l.reads.Add(uint64(len(data)))
	l.transport.receivedBytes.Add(uint64(len(data)))
	l.input.Append(data)
}

func (l *link) Ended(err error) {
	l.passFrames()
	l.fail(err)
}

func (l *link) Writable() {
	wasJammed := l.jammed()
	l.write()
	if wasJammed && !l.jammed() {
		l.worker.WantStep()
	}
}

func (l *link) End() {
	l.passFrames()
	if !l.behind.Load() {
		l.write()
	}
	l.socket.Watch(l.undelivered.Load() < maxUndelivered, l.behind.Load())
}

// passFrames hands the whole frames of the input to the driver.
func (l *link) passFrames() {
	size, err := l.wholeFrames()
	if err != nil {
		l.fail(err)
	} else if size > 0 {
		l.undelivered.Add(int64(size))
		l.transport.received(l, l.input.Cut(size))
		l.worker.WantStep()
	}
}

// write writes once. Usually the kernel takes all there is.
func (l *link) write() {
	if len(l.output.Bytes) == 0 {
		l.mu.Lock()
		l.output, l.queued = l.queued, scratch.Buffer{}
		made := l.made
		l.mu.Unlock()
		if err := l.transport.config.Guard.Check(made); err != nil {
			l.output.Release()
			l.fail(err)
			return
		}
	}
	rest := l.output.Bytes[l.sent:]
	n, full, err := l.socket.Write(rest[:min(len(rest), maxWrite)])
	if err != nil {
		l.fail(err)
		return
	}
	l.backlog.Add(int64(-n))
	l.sent += n
	if n == len(rest) {
		l.output.Release()
		l.sent = 0
	}
	// Stay behind for one more write: frames that were queued meanwhile have had their call,
	// and get no other.
	l.behind.Store(full || n < len(rest) || l.behind.Load() && len(rest) > 0)
}

// fail ends the link at once.
func (l *link) fail(cause error) {
	l.socket.Abort()
	l.transport.end(l, cause)
}

// silence counts the ticks for which a link has been quiet.
type silence struct {
	heard, spoke atomic.Bool

	// Transport.mu guards the rest.
	age, sinceHeard, waited int
	asked                   bool
}

// tick reports whether the link is to end. It counts from when the peer was last heard or, if that is later,
// from the first frame that it has not answered. So an idle link is not closed just behind a request.
func (s *silence) tick() (ends bool) {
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
	return s.asked && s.waited >= silentTicks || s.waited >= idleTicks
}
