package poll

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Conn is an ordinary connection, plain or TLS, that can become a Socket.
type Conn struct {
	net.Conn
	tcp    net.Conn
	secure *secure // nil without TLS
}

// Wrap puts TLS on tcp, unless config is nil. The side is tls.Server or tls.Client.
func Wrap(tcp net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) Conn {
	if config == nil {
		return Conn{Conn: tcp, tcp: tcp}
	}
	s := &secure{wire: wire{Conn: tcp}}
	s.conn = side(&s.wire, config)
	return Conn{Conn: s.conn, tcp: tcp, secure: s}
}

// Handshake completes that of TLS, if there is one.
func (c Conn) Handshake(ctx context.Context) error {
	if c.secure == nil {
		return nil
	}
	defer func() { c.secure.wire.gathered = 0 }()
	return c.secure.conn.HandshakeContext(ctx)
}

// Drop closes c without TLS's farewell, which could block. After Detach it does nothing.
func (c Conn) Drop() { c.tcp.Close() }

// Detach ends the use of c, also when it fails. It takes the connection out of the
// runtime's poller, which would otherwise be woken for all of its input too.
//
// The new descriptor is at least lowest, if one such is free.
func (c Conn) Detach(lowest int) (*Socket, error) {
	defer c.Drop()
	fd, err := duplicate(c.tcp, lowest)
	if err != nil && lowest > 0 {
		fd, err = duplicate(c.tcp, 0)
	}
	if err != nil {
		return nil, err
	}
	s := &Socket{fd: fd, secure: c.secure}
	if c.secure != nil {
		c.secure.wire.socket = s
		c.secure.findCiphers()
	}
	return s, nil
}

// Peek reports whether a descriptor has input, and whether the other end sends no more.
// It never waits.
func Peek(fd uintptr) (input, hungUp bool) {
	fds := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN | pollHangUp}}
	for _, err := unix.Poll(fds, 0); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll(fds, 0)
	}
	return fds[0].Revents != 0, fds[0].Revents&(pollHangUp|unix.POLLHUP|unix.POLLERR) != 0
}

func duplicate(conn net.Conn, lowest int) (fd int, err error) {
	source, ok := conn.(syscall.Conn)
	if !ok {
		return 0, fmt.Errorf("a %T is not a socket", conn)
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return 0, err
	}
	var dupErr error
	err = raw.Control(func(original uintptr) { fd, dupErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, lowest) })
	return fd, errors.Join(err, dupErr)
}
