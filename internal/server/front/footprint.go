package front

import (
	"cmp"
	"math"
	"sync/atomic"
)

// This file counts the memory that connections take merely by being open. The sizes were measured;
// see journal/memory.md.

const (
	plainFootprint, tlsFootprint = 1 << 10, 6 << 10
	// A handshake may have a goroutine, and once it has begun, whatever its client makes crypto/tls gather.
	awaitingFootprint, handshakeFootprint = 8 << 10, 80 << 10
	// tlsFootprint covers the room that an ordinary handshake needs. Beyond that, crypto/tls grows its buffers by doubling.
	handshakeRoom, roomFactor = 4 << 10, 3
)

// footprints is what all connections take, and may.
type footprints struct {
	// ofTLS is the part that is for handshakes and long records. The rest follows from the number of connections.
	ofTLS atomic.Int64
	// limit is zero if there is none.
	limit atomic.Int64
}

// ConnectionBytes is the memory that connections take beside BufferedBytes.
func (s *Server) ConnectionBytes() int64 {
	return s.clients.Load()*s.footprint() + s.footprints.ofTLS.Load()
}

func (s *Server) footprint() int64 {
	if s.config.TLS != nil {
		return tlsFootprint
	}
	return plainFootprint
}

func (s *Server) connectionLimit() int64 { return cmp.Or(s.footprints.limit.Load(), math.MaxInt64) }

// SetConnectionLimit bounds ConnectionBytes. From there on, new connections are refused, and one that
// would take more is closed. It may be called at any time.
func (s *Server) SetConnectionLimit(bytes int64) { s.footprints.limit.Store(bytes) }

func (s *Server) connectionsFull() bool { return s.ConnectionBytes() >= s.connectionLimit() }

// takeFootprint counts so much more for a connection, unless connections have taken all that they may.
func (s *Server) takeFootprint(bytes int) bool {
	if s.connectionsFull() {
		return false
	}
	s.footprints.ofTLS.Add(int64(bytes))
	return true
}

func (s *Server) returnFootprint(bytes int) { s.footprints.ofTLS.Add(-int64(bytes)) }

// countTLSBuffers counts their growth, or closes the session.
func (s *session) countTLSBuffers() {
	switch more := roomFactor*(s.socket.InputRoom()-handshakeRoom) - int(s.tlsBytes); {
	case more <= 0 || s.hasReached(closed):
	case s.server.places.grow(&s.place, int64(more), s.server.connectionLimit()) && s.server.takeFootprint(more):
		s.tlsBytes += int32(more)
	default:
		s.server.config.Log.Warn("closing a client, as connections have taken all the memory that is left for them, or for its user", "client", s.addr)
		s.server.evicted.Add(1)
		s.close()
	}
}
