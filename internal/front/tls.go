package front

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"time"
)

// maxRecord is the most plain text that one TLS record holds.
const maxRecord = 16 << 10

// tlsSocket runs TLS on top of a socket that never blocks, so that secure clients
// share the loops with plain ones.
type tlsSocket struct {
	socket
	conn *tls.Conn
	wire tlsWire
}

// tlsWire is what crypto/tls takes for the network. During the handshake it is
// the real connection. After that it reads what the loop has received, and then
// reports a timeout, which crypto/tls lets a reader survive.
type tlsWire struct {
	net.Conn
	socket socket // nil during the handshake
	input  []byte
	// unsent is the end of the last records. A write cannot be cut short, since
	// crypto/tls would not recover.
	unsent []byte
	full   bool
}

func shakeHands(ctx context.Context, conn net.Conn, config *tls.Config) (*tlsSocket, error) {
	t := &tlsSocket{wire: tlsWire{Conn: conn}}
	t.conn = tls.Server(&t.wire, config)
	return t, t.conn.HandshakeContext(ctx)
}

// moveTo ends the use of the real connection.
func (t *tlsSocket) moveTo(s socket) {
	t.socket, t.wire.socket = s, s
}

// decrypt passes the plain text of the records that data completes to s.
func (t *tlsSocket) decrypt(data []byte, s *session) {
	t.wire.input = data
	defer func() { t.wire.input = nil }()
	for buf := s.loop.plain[:]; !s.closed; {
		n, err := t.conn.Read(buf)
		s.consume(buf[:n])
		switch {
		case err == nil:
			continue
		case errors.Is(err, io.EOF):
			s.ended()
		case !errors.Is(err, os.ErrDeadlineExceeded):
			s.close()
		}
		return
	}
}

func (t *tlsSocket) write(p []byte) (n int, full bool, err error) {
	err = t.wire.flush()
	for err == nil && n < len(p) && !t.wire.full {
		var written int
		written, err = t.conn.Write(p[n:min(n+maxRecord, len(p))])
		n += written
	}
	return n, t.wire.full, err
}

func (t *tlsSocket) closeWrite() {
	_ = t.conn.CloseWrite() // the alert is a courtesy: every reply carries its own length
	t.socket.closeWrite()
}

func (w *tlsWire) Read(p []byte) (int, error) {
	if w.socket == nil {
		return w.Conn.Read(p)
	}
	if len(w.input) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n := copy(p, w.input)
	w.input = w.input[n:]
	return n, nil
}

func (w *tlsWire) Write(p []byte) (n int, err error) {
	if w.socket == nil {
		return w.Conn.Write(p)
	}
	if !w.full {
		n, w.full, err = w.socket.write(p)
	}
	w.unsent = append(w.unsent, p[n:]...)
	return len(p), err
}

func (w *tlsWire) flush() (err error) {
	if !w.full {
		return nil
	}
	var n int
	n, w.full, err = w.socket.write(w.unsent)
	if w.unsent = w.unsent[n:]; len(w.unsent) == 0 {
		w.unsent = nil
	}
	return err
}

// SetWriteDeadline does nothing, since writes never wait. crypto/tls calls it to
// forbid writes after its closing alert, which may not have left the socket yet.
func (w *tlsWire) SetWriteDeadline(time.Time) error { return nil }
