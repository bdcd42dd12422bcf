package front

import (
	"math"
	"sync/atomic"
)

// This file counts the memory that connections take merely by being open. The sizes were measured;
// see journal/memory.md.

const (
	plainFootprint, tlsFootprint = 1 << 10, 6 << 10
	// crypto/tls keeps the buffer that the longest record has needed, which it grows by doubling.
	recordFactor = 3
)

// footprints is what all connections take, and may.
type footprints struct {
	// ofRecords is the part that is for TLS records. The rest follows from the number of connections.
	ofRecords atomic.Int64
	// limit is zero if there is none.
	limit atomic.Int64
}

// ConnectionBytes is the memory that connections take beside BufferedBytes.
func (s *Server) ConnectionBytes() int64 {
	each := int64(plainFootprint)
	if s.config.TLS != nil {
		each = tlsFootprint
	}
	return s.clients.Load()*each + s.footprints.ofRecords.Load()
}

// SetConnectionLimit bounds ConnectionBytes. From there on, new connections are refused, and one that
// would take more is closed. It may be called at any time.
func (s *Server) SetConnectionLimit(bytes int64) { s.footprints.limit.Store(bytes) }

func (s *Server) connectionsFull() bool {
	limit := s.footprints.limit.Load()
	return limit != 0 && s.ConnectionBytes() >= limit
}

// noteLongestRecord counts a longer piece of input than any before, or closes the session.
func (s *session) noteLongestRecord(size int) {
	const covered = tlsFootprint / 2 / recordFactor // by the buffer of the handshake
	switch {
	case s.server.config.TLS == nil:
		s.longestRecord = math.MaxInt32
	case s.closed || size <= covered:
	case s.server.connectionsFull():
		s.server.config.Log.Warn("closing a client, as connections have taken all the memory that is left for them", "client", s.addr)
		s.server.evicted.Add(1)
		s.close()
	default:
		s.server.footprints.ofRecords.Add(recordFactor * int64(size-int(s.longestRecord)))
		s.longestRecord = int32(size)
	}
}

func (s *session) forgetRecords() {
	if s.server.config.TLS != nil {
		s.server.footprints.ofRecords.Add(-recordFactor * int64(s.longestRecord))
	}
}
