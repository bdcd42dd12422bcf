//go:build linux

package drive

import (
	"io"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket is an ordinary net.Conn while it is being opened. Once detached it
// never blocks, which lets crypto/tls run inside the event loop: Read fails with
// EAGAIN, a temporary error that TLS survives, and Write only queues.
type socket struct {
	net.Conn
	detached bool
	fd       int
	// out is queued, and out[:written] has gone to the kernel.
	out     []byte
	written int
	// mayRead allows one system call for each event, sparing the one that would
	// only return EAGAIN. Events are level-triggered, so no byte is left behind.
	mayRead bool
}

func (s *socket) Read(b []byte) (int, error) {
	if !s.detached {
		return s.Conn.Read(b)
	}
	if !s.mayRead {
		return 0, unix.EAGAIN
	}
	s.mayRead = false
	n, err := transfer(unix.SYS_RECVFROM, s.fd, b, 0)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (s *socket) Write(b []byte) (int, error) {
	if !s.detached {
		return s.Conn.Write(b)
	}
	s.out = append(s.out, b...)
	return len(b), nil
}

// push writes what the kernel will take, and reports whether any is left.
func (s *socket) push() (left bool, err error) {
	if len(s.out) == 0 {
		return false, nil
	}
	n, err := transfer(unix.SYS_SENDTO, s.fd, s.out[s.written:], unix.MSG_NOSIGNAL)
	if err != nil && !wouldBlock(err) {
		return false, err
	}
	// Moving the rest down only when it is the smaller part keeps the cost linear.
	if s.written += n; s.written >= len(s.out)-s.written {
		s.out, s.written = s.out[:copy(s.out, s.out[s.written:])], 0
	}
	return len(s.out) > 0, nil
}

// transfer makes a system call that cannot block, without telling Go's scheduler.
func transfer(call uintptr, fd int, b []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), flags, 0, 0)
	return result(n, errno)
}

func result(n uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func wouldBlock(err error) bool {
	errno, ok := err.(unix.Errno) //nolint:errorlint // Nothing wraps it, and this is the hot path.
	return ok && (errno == unix.EAGAIN || errno == unix.EINTR)
}
