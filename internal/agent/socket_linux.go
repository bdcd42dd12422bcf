package agent

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// socket is a client's connection, with what the kernel knows of the bytes that are on their way.
type socket struct {
	net.Conn
	raw syscall.RawConn
	// written belongs to the goroutine that writes.
	written uint64
	// moving is held while bytes have left the kernel and are not yet delivered.
	moving sync.Mutex
}

// newSocket takes a TCP or a Unix connection that is open.
func newSocket(conn net.Conn) *socket {
	raw, _ := conn.(syscall.Conn).SyscallConn() // which fails only for a zero value
	return &socket{Conn: conn, raw: raw}
}

func (s *socket) Write(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	s.written += uint64(n)
	return n, err
}

// receive is a Read that delivers its bytes.
func (s *socket) receive(buffer []byte, deliver func([]byte)) (n int, err error) {
	closed := s.raw.Read(func(fd uintptr) bool {
		s.moving.Lock()
		defer s.moving.Unlock()
		if n, err = unix.Read(int(fd), buffer); n > 0 {
			deliver(buffer[:n])
		} else if err == nil {
			err = io.EOF
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return n, errors.Join(err, closed)
}

// hasInput reports whether bytes have come that are not yet delivered.
func (s *socket) hasInput() bool {
	s.moving.Lock()
	defer s.moving.Unlock()
	return s.queued(unix.SIOCINQ) > 0
}

// hasOutput reports whether the client has yet to read some of what was written. It is false if the kernel does not tell.
func (s *socket) hasOutput() bool {
	if client, isTCP := s.RemoteAddr().(*net.TCPAddr); isTCP { // TCP's own queue is empty once the client's kernel has the bytes.
		read, known := bytesRead(client.AddrPort(), s.LocalAddr().(*net.TCPAddr).AddrPort())
		return known && read < s.written
	}
	return s.queued(unix.SIOCOUTQ) > 0
}

func (s *socket) queued(request uint) (size int) {
	_ = s.raw.Control(func(fd uintptr) { size, _ = unix.IoctlGetInt(int(fd), request) }) // a broken socket has nothing
	return size
}
