package agent

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// kernel is what it takes to ask about a socket.
type kernel struct {
	raw syscall.RawConn
	// moving is held while bytes have left the kernel and are not yet delivered.
	moving sync.Mutex
	// lookedAt is the count of bulks when isClosing last asked.
	lookedAt   uint64
	fillsEarly bool
}

// newSocket takes a TCP or a Unix connection that is open.
func newSocket(conn net.Conn) *socket {
	raw, _ := conn.(syscall.Conn).SyscallConn() // which fails only for a zero value
	return &socket{Conn: conn, kernel: kernel{raw: raw}}
}

// receive is a Read that delivers its bytes.
func (s *socket) receive(buffer []byte, deliver func([]byte)) (n int, err error) {
	closed := s.raw.Read(func(fd uintptr) bool {
		s.moving.Lock()
		defer s.moving.Unlock()
		if n, err = unix.Read(int(fd), buffer); n > 0 {
			s.count(n)
			deliver(buffer[:n])
		} else if err == nil {
			err = io.EOF
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return n, errors.Join(err, closed)
}

// input returns the bytes that have come and are not yet delivered.
func (s *socket) input() int {
	s.moving.Lock()
	defer s.moving.Unlock()
	size, _ := s.queued(unix.SIOCINQ) // a broken socket has nothing
	return size
}

// taken returns how many bytes the client has read at least.
func (s *socket) taken() (bytes uint64, known bool) {
	if client, isTCP := s.RemoteAddr().(*net.TCPAddr); isTCP { // TCP's own queue is empty once the client's kernel has the bytes.
		return bytesRead(client.AddrPort(), s.LocalAddr().(*net.TCPAddr).AddrPort())
	}
	written := s.written.Load()
	unread, known := s.queued(unix.SIOCOUTQ) // which counts their buffers, and so too many
	return written - min(uint64(unread), written), known && countsOutput()
}

// countsOutput is false under a kernel that calls a Unix socket's queue empty whatever it holds.
var countsOutput = sync.OnceValue(func() bool {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	_, _ = unix.Write(pair[0], []byte{0}) // or the queue stays empty
	size, _ := unix.IoctlGetInt(pair[0], unix.SIOCOUTQ)
	return size > 0
})

// isClosing reports whether the client has hung up behind bytes for which the socket had no room. One goroutine may ask.
func (s *socket) isClosing() bool {
	client, isTCP := s.RemoteAddr().(*net.TCPAddr)
	if !isTCP || !s.hasBulk(s.lookedAt) {
		return false
	}
	s.lookedAt = s.bulks.Load()
	return askKernel(client.AddrPort(), s.LocalAddr().(*net.TCPAddr).AddrPort()).closing
}

// littleUnsent is what a subscriber's socket takes beyond what its peer has room for. The rest may yet be overtaken by newer states.
const littleUnsent = 16 << 10

// fillEarly sets or lifts that limit. Only the goroutine that writes may call it.
func (s *socket) fillEarly(early bool) {
	if early == s.fillsEarly {
		return
	}
	limit := 0 // the system's own
	if s.fillsEarly = early; early {
		limit = littleUnsent
	}
	_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limit) }) // A Unix socket's room does not grow.
}

func (s *socket) queued(request uint) (size int, known bool) {
	var err error
	closed := s.raw.Control(func(fd uintptr) { size, err = unix.IoctlGetInt(int(fd), request) })
	return size, closed == nil && err == nil
}
