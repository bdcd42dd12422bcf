package poll

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"time"
	"unsafe"
)

// maxRecord is the most plain text that one TLS record holds.
const maxRecord = 16 << 10

// secure runs TLS on top of a socket that never blocks.
type secure struct {
	conn *tls.Conn
	wire wire
	// in and out are for Prefetch.
	in, out cipherMemory
}

// wire is what crypto/tls takes for the network. Until Detach it is the real
// connection. After that it reads what the poller has received, and then reports
// a timeout, which crypto/tls lets a reader survive.
type wire struct {
	net.Conn
	socket *Socket
	input  []byte
	// unsent is the end of the last records. A write cannot be cut short, since
	// crypto/tls would not recover.
	unsent  []byte
	full    bool
	records records
	// gathered is what crypto/tls has been given since it last gave plain text. room is the most
	// that this has been, with the space that it offered for more. It never shrinks its buffers.
	gathered, room int
	// lastRead is where crypto/tls has last had input put, and probably will again.
	lastRead *byte
}

// decrypt hands on the plain text of all the records that data completes. None may
// stay behind, because the kernel would not report it. The text goes in one piece as far as buf holds it,
// as it would without TLS, so that the handler can tell which of it is the newest.
func (t *secure) decrypt(data, buf []byte, s *Socket) {
	t.wire.input = data
	defer func() { t.wire.input = nil }()
	for !s.closed {
		n, err := t.fill(buf)
		if n > 0 {
			s.handler.Received(buf[:n])
		}
		if err != nil {
			if !s.closed && !errors.Is(err, os.ErrDeadlineExceeded) {
				s.handler.Ended(err)
			}
			return
		}
	}
}

// fill is io.ReadFull, but also notes each record that has come out. It spares crypto/tls a read
// that would surely find nothing, since each leaves garbage.
func (t *secure) fill(buf []byte) (filled int, err error) {
	w := &t.wire
	for err == nil && filled < len(buf) {
		if len(w.input) == 0 && w.records.inside == 0 {
			return filled, os.ErrDeadlineExceeded
		}
		var n int
		if n, err = t.conn.Read(buf[filled:]); n > 0 {
			filled, w.gathered = filled+n, 0
		}
		if n > 0 && filled < len(buf) { // Only the end of a record stops a read short.
			w.records.inside--
		}
	}
	return filled, err
}

func (t *secure) write(p []byte) (n int, full bool, err error) {
	err = t.wire.flush()
	for err == nil && n < len(p) && !t.wire.full {
		var written int
		written, err = t.conn.Write(p[n:min(n+maxRecord, len(p))])
		n += written
	}
	return n, t.wire.full, err
}

func (w *wire) Read(p []byte) (n int, err error) {
	w.room, w.lastRead = max(w.room, w.gathered+len(p)), unsafe.SliceData(p)
	switch {
	case w.socket == nil:
		n, err = w.Conn.Read(p)
	case len(w.input) == 0:
		err, w.records.inside = os.ErrDeadlineExceeded, min(w.records.owed, 1)
	default:
		n = copy(p, w.input)
		w.input = w.input[n:]
	}
	w.gathered += n
	w.records.follow(p[:n])
	return n, err
}

func (w *wire) Write(p []byte) (n int, err error) {
	if w.socket == nil {
		return w.Conn.Write(p)
	}
	if !w.full {
		n, w.full, err = w.socket.writePlain(p)
	}
	w.unsent = append(w.unsent, p[n:]...)
	return len(p), err
}

func (w *wire) flush() (err error) {
	if !w.full {
		return nil
	}
	var n int
	n, w.full, err = w.socket.writePlain(w.unsent)
	w.unsent = w.unsent[n:]
	if len(w.unsent) == 0 {
		w.unsent = nil
	}
	return err
}

// SetWriteDeadline does nothing once writes never wait. crypto/tls calls it to
// forbid writes after its closing alert, which may not have left the socket yet.
func (w *wire) SetWriteDeadline(t time.Time) error {
	if w.socket == nil {
		return w.Conn.SetWriteDeadline(t)
	}
	return nil
}

// records follows the bounds of TLS's records in the input, since crypto/tls does not tell when it holds half of one.
type records struct {
	// header has so many bytes of the next record's. owed is what that record then lacks.
	header      [5]byte
	known, owed int
	// inside is at least the number of those whose headers crypto/tls has, and whose text has not all come out.
	// It is too high after one without text, until crypto/tls next asks for input in vain.
	inside int
}

func (r *records) follow(input []byte) {
	for len(input) > 0 {
		n := min(r.owed, len(input))
		r.owed -= n
		if n == 0 {
			n = copy(r.header[r.known:], input)
			if r.known += n; r.known == len(r.header) {
				r.known, r.owed = 0, int(binary.BigEndian.Uint16(r.header[3:]))
				r.inside++
			}
		}
		input = input[n:]
	}
}

func (r *records) midway() bool { return r.known+r.owed > 0 }
