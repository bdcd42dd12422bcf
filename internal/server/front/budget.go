package front

// DefaultBufferLimit is the limit on BufferedBytes until SetBufferLimit is called.
const DefaultBufferLimit = 512 << 20

// The limit on buffered bytes is shared out. Each constant here divides it, to give one part.
// As a part fills, those who use it most are held back first, which leaves room for the rest.
const (
	// Requests in flight get one half.
	requestsPart = 2
	// Partial commands, open transactions, subscriptions and unsent replies get the other. Beyond half of
	// that, clients that do not read wait. Beyond all of it, those that hold most are closed.
	heldPart = 2
	// Once the replies that are expected come to this part, those who expect much wait.
	expectedPart = 16
	// The values of watched keys may take this part, beyond the limit.
	feedsPart = 4
)

// quota is the use of a part of the limit.
type quota struct{ used, limit int64 }

func (q quota) spent() bool     { return q.used >= q.limit }
func (q quota) halfSpent() bool { return 2*q.used >= q.limit }

func (s *session) expectedQuota() quota {
	return quota{s.server.expectedBytes.Load() + int64(s.worker.expectedBytes), s.server.bufferLimit.Load() / expectedPart}
}

func (s *Server) heldQuota() quota { return quota{s.heldBytes.Load(), s.bufferLimit.Load() / heldPart} }

// BufferedBytes is the memory held for partial commands, requests in flight and unread replies.
func (s *Server) BufferedBytes() int64 { return s.admission.InFlight() + s.heldBytes.Load() }

// SetBufferLimit bounds BufferedBytes. It may be called at any time.
func (s *Server) SetBufferLimit(bytes int64) {
	s.bufferLimit.Store(bytes)
	s.LimitRequests(bytes)
	s.feeds.SetLimit(bytes / feedsPart)
	s.enforceLimit()
}

// LimitRequests bounds the requests in flight to so many bytes, if that is less than their part.
func (s *Server) LimitRequests(bytes int64) {
	s.admission.SetLimit(min(bytes, s.bufferLimit.Load()/requestsPart))
}

// hold sets the session's part of the server's held bytes, or abandons the session.
func (s *session) hold(bytes int) {
	before, now := s.held.Load(), int64(bytes)
	if before == now {
		return
	}
	// The total never counts more than the sessions show, or the wrong one could be evicted for it.
	s.held.Store(max(before, now))
	s.server.heldBytes.Add(now - before)
	s.held.Store(now)
	if now > before {
		s.holdsMore()
	}
}

// holdsMore keeps the limit. Many connections can take memory faster than evictions free it. So at
// half as much again, one that takes more than an equal share is closed at once.
func (s *session) holdsMore() {
	if q := s.server.heldQuota(); q.used >= q.limit+q.limit/2 && s.weight()*s.server.clients.Load() > q.limit {
		s.evict()
	}
	s.server.enforceLimit()
}

// enforceLimit leaves evictions to a goroutine, since they look at every connection.
func (s *Server) enforceLimit() {
	if s.heldQuota().spent() && !s.evicting.Swap(true) {
		go func() {
			for s.heldQuota().spent() {
				if !s.evictLargest() {
					s.evicting.Store(false)
					return
				}
			}
			s.evicting.Store(false)
			s.enforceLimit()
		}()
	}
}

// evictLargest reports whether any connection held memory.
func (s *Server) evictLargest() bool {
	var largest *session
	var most int64
	for _, session := range s.sessions.list() {
		if held := session.weight(); held > most {
			largest, most = session, held
		}
	}
	if largest == nil {
		return false
	}
	largest.socket.Do(func() {
		if s.heldQuota().spent() { // A larger one may have gone during the search.
			largest.evict()
			largest.close()
		}
	})
	return true
}

func (s *session) evict() {
	if !s.abandoned {
		s.server.config.Log.Warn("closing a client that holds much memory, in half-sent commands or unread replies",
			"client", s.addr, "bytes", s.weight())
		s.server.evicted.Add(1)
		s.abandon()
	}
}
