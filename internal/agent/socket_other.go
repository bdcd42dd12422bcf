//go:build !linux

package agent

import "net"

// kernel is not asked about the bytes that are on their way.
type kernel struct{}

func newSocket(conn net.Conn) *socket { return &socket{Conn: conn} }

func (s *socket) receive(buffer []byte, deliver func([]byte)) (int, error) {
	n, err := s.Read(buffer)
	s.count(n)
	deliver(buffer[:n])
	return n, err
}

func (s *socket) input() int { return 0 }

func (s *socket) taken() (bytes uint64, known bool) { return 0, false }

func (s *socket) fillEarly(bool) {}

func (s *socket) isClosing() bool { return false }
