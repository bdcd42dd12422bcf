//go:build !linux

package local

import (
	"io"
	"net"
)

// reserve holds the UDP port of the same number, which keeps other reservations
// away. Only Linux lets a node share a bound TCP port.
func reserve(port int) (io.Closer, error) {
	listener, err := net.Listen("tcp", loopback(port))
	if err != nil {
		return nil, err
	}
	listener.Close()
	return net.ListenPacket("udp", loopback(port))
}
