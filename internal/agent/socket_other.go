//go:build !linux

package agent

import "net"

// socket is a client's connection. The kernel is not asked about the bytes that are on their way.
type socket struct{ net.Conn }

func newSocket(conn net.Conn) *socket { return &socket{conn} }

func (s *socket) receive(buffer []byte, deliver func([]byte)) (int, error) {
	n, err := s.Read(buffer)
	deliver(buffer[:n])
	return n, err
}

func (s *socket) hasInput() bool { return false }

func (s *socket) hasOutput() bool { return false }
