//go:build linux

package drive

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

// dialTimeout bounds connecting, and then the greeting.
const dialTimeout = 2 * time.Second

// Dial returns a connection that the node has taken up and answered on. It
// blocks, and so runs outside the event loop.
func Dial(target remote.Target, addr string) (*poll.Socket, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	tcp, err := dialer.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	stream := poll.Wrap(tcp, tls.Client, target.TLS)
	defer stream.Drop()
	// A reset leaves no TIME_WAIT behind to use up the ephemeral ports.
	if err := errors.Join(tcp.(*net.TCPConn).SetLinger(0), tcp.SetDeadline(time.Now().Add(dialTimeout))); err != nil {
		return nil, err
	}
	if err := greet(stream, target); err != nil {
		return nil, fmt.Errorf("%s: %w", addr, err)
	}
	return stream.Detach(0)
}

func greet(stream net.Conn, target remote.Target) error {
	greeting := []string{"PING"}
	if target.Password != "" {
		greeting = target.Login()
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
