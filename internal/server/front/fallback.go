package front

// SetFallback counts the connections whose clients have found that their datagrams do not pass.
func (c client) SetFallback(fallback bool) {
	switch s := c.s; {
	case s.fallback == fallback:
	case fallback:
		s.server.fallbacks.Add(1)
	default:
		s.server.fallbacks.Add(-1)
	}
	c.s.fallback = fallback
}

// Fallbacks returns that count.
func (s *Server) Fallbacks() int { return int(s.fallbacks.Load()) }
