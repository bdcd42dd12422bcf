package local

import (
	"io"
	"os"
	"syscall"
)

// reserve binds a socket that never listens, so connections are still refused.
// Without SO_REUSEADDR the bind fails if anyone has the port, another reservation
// included. Setting it afterwards lets a node, whose listener has it too, share
// the port. The kernel gives a bound port to no outgoing connection.
func reserve(port int) (io.Closer, error) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(fd), loopback(port))
	if err = syscall.Bind(fd, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}); err == nil {
		err = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return socket, nil
}
