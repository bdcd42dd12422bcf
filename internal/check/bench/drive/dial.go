//go:build linux

package drive

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

// dialTimeout bounds connecting, and then the greeting.
const dialTimeout = 2 * time.Second

// dial returns a connection that the node has taken up and answered on. It
// blocks, and so runs outside the event loop.
func dial(target remote.Target, addr string) (*conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	opened, err := dialer.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	tcp := opened.(*net.TCPConn)
	// A reset leaves no TIME_WAIT behind to use up the ephemeral ports.
	if err := errors.Join(tcp.SetLinger(0), tcp.SetDeadline(time.Now().Add(dialTimeout))); err != nil {
		return nil, err
	}
	c := &conn{socket: &socket{Conn: tcp}}
	var stream net.Conn = c.socket
	if target.TLS != nil {
		c.tls = tls.Client(c.socket, target.TLS)
		stream = c.tls
	}
	if err := greet(stream, target.Password); err != nil {
		return nil, fmt.Errorf("%s: %w", addr, err)
	}
	return c, c.detach(tcp)
}

func greet(stream net.Conn, password string) error {
	greeting := []string{"PING"}
	if password != "" {
		greeting = []string{"AUTH", password}
	}
	if _, err := stream.Write(resp.AppendCommand(nil, greeting...)); err != nil {
		return err
	}
	const replySize = 64
	reply, err := resp.NewReaderSize(stream, replySize).Read()
	if err != nil {
		return err
	}
	return reply.Err()
}

// detach gives the socket a descriptor of its own, which Go's poller does not watch.
func (s *socket) detach(tcp *net.TCPConn) error {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	var dupErr error
	err = raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	s.detached = true
	return errors.Join(err, dupErr)
}
