//go:build unix

package regridredis

import (
	"crypto/tls"
	"errors"
	"net"
	"syscall"
)

// hasHungUp reports whether an idle socket has anything to read, which can only be its end.
func hasHungUp(socket net.Conn) (ended bool) {
	if secure, ok := socket.(*tls.Conn); ok {
		socket = secure.NetConn()
	}
	system, ok := socket.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := system.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			_, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			ended = !errors.Is(err, syscall.EAGAIN)
		})
	}
	return ended || err != nil
}
