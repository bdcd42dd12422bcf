package poll

import (
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Socket is a connection whose methods never block. Its input goes to a Handler.
type Socket struct {
	fd      int
	secure  *secure // nil without TLS
	poller  *Poller // nil until it is added
	handler Handler
	wanted  events
	closed  bool
}

func (s *Socket) handle(ready events, buf []byte) {
	switch {
	case ready&readable != 0:
		s.read(buf)
	case ready&broken != 0:
		s.handler.Ended(unix.ECONNRESET)
	}
	if ready&writable != 0 && !s.closed {
		s.handler.Writable()
	}
}

// read reads once. If more is waiting, it is read after the other sockets' turn.
func (s *Socket) read(buf []byte) {
	switch n, errno := receive(s.fd, buf); {
	case n > 0:
		s.deliver(buf[:n])
	case errno == 0:
		s.handler.Ended(io.EOF)
	case errno != unix.EAGAIN:
		s.handler.Ended(os.NewSyscallError("read", errno))
	}
}

func (s *Socket) deliver(data []byte) {
	if s.secure != nil {
		s.secure.decrypt(data, s)
	} else if len(data) > 0 {
		s.handler.Received(data)
	}
}

// Write takes as much of p as the kernel has room for. If it reports full, watch
// for Writable and then call it again, even with nothing more to send.
func (s *Socket) Write(p []byte) (n int, full bool, err error) {
	if s.secure != nil {
		return s.secure.write(p)
	}
	return s.writePlain(p)
}

func (s *Socket) writePlain(p []byte) (n int, full bool, err error) {
	if s.closed {
		return 0, false, net.ErrClosed
	}
	if len(p) == 0 {
		return 0, false, nil
	}
	n, errno := send(s.fd, p)
	if errno != 0 && errno != unix.EAGAIN {
		return 0, false, os.NewSyscallError("write", errno)
	}
	return n, n < len(p), nil
}

// Held is the memory taken by what Write has accepted and the kernel has not.
func (s *Socket) Held() int {
	if s.secure == nil {
		return 0
	}
	return cap(s.secure.wire.unsent)
}

// Watch says whether the handler wants input, and whether it wants Writable.
func (s *Socket) Watch(input, room bool) error {
	var wanted events
	if input {
		wanted |= readable
	}
	if room {
		wanted |= writable
	}
	if wanted == s.wanted || s.closed {
		return nil
	}
	s.wanted = wanted
	return s.poller.watcher.change(s)
}

// CloseWrite tells the other end that nothing more follows.
func (s *Socket) CloseWrite() {
	if s.closed {
		return
	}
	if s.secure != nil {
		_ = s.secure.conn.CloseWrite() // the alert is a courtesy
	}
	_ = unix.Shutdown(s.fd, unix.SHUT_WR) // if it fails, the next read fails too
}

// Close lets the kernel send what it has taken. The handler hears no more.
func (s *Socket) Close() {
	switch {
	case s.closed:
	case s.poller != nil:
		s.poller.watcher.remove(s)
	default:
		_ = unix.Close(s.fd) // nothing to lose
	}
	s.closed = true
}

// Abort closes with a reset, so that the kernel does not go on retransmitting.
func (s *Socket) Abort() {
	if !s.closed {
		_ = unix.SetsockoptLinger(s.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // else it is a plain close
	}
	s.Close()
}
