// Package hangup tells whether the other end has closed a connection, before all that it sent has been read.
package hangup

import (
	"net"
	"syscall"
)

// Of returns a function that asks the kernel. It reports false where that cannot tell, and true for a socket that is closed.
func Of(socket net.Conn) func() bool {
	if wrapper, ok := socket.(interface{ NetConn() net.Conn }); ok {
		socket = wrapper.NetConn()
	}
	system, ok := socket.(syscall.Conn)
	if !ok {
		return func() bool { return false }
	}
	raw, err := system.SyscallConn()
	return func() (hungUp bool) {
		return err != nil || raw.Control(func(fd uintptr) { hungUp = isSeen(fd) }) != nil || hungUp
	}
}
