package load

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// sharedLines is the number of pipelined connections to each node.
	sharedLines = 4
	// redialDelay is how long a node that refused a connection is left alone.
	redialDelay = 20 * time.Millisecond
)

// Endpoint is a node as the clients see it, with what the fault injector has
// told them about it.
type Endpoint struct {
	// Faulty covers any fault on this node. Waits are reported for the others.
	Faulty Spell
	// Frozen covers a pause, in which the node cannot keep its time limit.
	Frozen Spell
	// CutOff covers a time in which the node cannot reach a majority. It must lie
	// wholly within the partition.
	CutOff Spell
	cuts   cuts

	// advertised is the address that the node gives its clients. It may be a proxy's.
	advertised string

	load    *Load
	addr    string
	number  uint16
	shared  [sharedLines]line
	retryAt atomic.Int64
	removed atomic.Bool
}

// wasDown reports whether the last connection that the node refused was between those times.
func (e *Endpoint) wasDown(from, to time.Duration) bool {
	at := time.Duration(e.retryAt.Load()) - redialDelay
	return at >= 0 && from < at && at < to
}

// Spell is a condition of a node that comes and goes, for causes that may overlap.
type Spell struct {
	mu           sync.Mutex
	causes       int
	since, until atomic.Int64
}

// During starts a spell, and returns the function that ends it.
func (l *Load) During(s *Spell) (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.causes++
	if s.causes == 1 {
		s.since.Store(int64(l.Now()))
		s.until.Store(math.MaxInt64)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.causes--
		if s.causes == 0 {
			s.until.Store(int64(l.Now()))
		}
	}
}

// Until starts or extends a spell whose end is known. It is not for use beside During.
func (l *Load) Until(s *Spell, end time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := int64(l.Now()); s.until.Load() <= now {
		s.since.Store(now)
	}
	s.until.Store(max(s.until.Load(), int64(end)))
}

// touches reports whether the spell held at any time from call until now.
func (s *Spell) touches(call time.Duration) bool { return int64(call) < s.until.Load() }

// covers reports whether the spell has held all the time from call until now.
func (s *Spell) covers(call, now time.Duration) bool {
	return int64(now) < s.until.Load() && s.since.Load() < int64(call)
}

// line is a place for a connection, which is dialled again when it has ended.
type line struct {
	mu   sync.Mutex
	conn *conn
}

// to returns the line's connection to e, or nil if there can be none just now.
func (l *line) to(ctx context.Context, e *Endpoint) *conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != nil && l.conn.endpoint == e && !l.conn.ended.Load() {
		return l.conn
	}
	if e.removed.Load() || int64(e.load.Now()) < e.retryAt.Load() {
		return nil
	}
	l.close()
	var err error
	if l.conn, err = dial(ctx, e); err != nil {
		e.retryAt.Store(int64(e.load.Now() + redialDelay))
	}
	return l.conn
}

func (l *line) close() {
	if l.conn != nil {
		l.conn.socket.Close()
	}
}
