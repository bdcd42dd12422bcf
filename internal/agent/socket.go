package agent

import (
	"net"
	"sync/atomic"
)

// socket is a client's connection, with what the kernel knows of the bytes that are on their way.
type socket struct {
	net.Conn
	kernel
	written atomic.Uint64
	// bulks counts the reads of at least socketRoom.
	bulks atomic.Uint64
}

func (s *socket) Write(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	s.written.Add(uint64(n))
	return n, err
}

func (s *socket) count(read int) {
	if read >= socketRoom {
		s.bulks.Add(1)
	}
}

// hasBulk reports whether the client may have filled the socket since bulks had that count.
func (s *socket) hasBulk(since uint64) bool {
	return s.input() >= socketRoom || s.bulks.Load() != since
}
