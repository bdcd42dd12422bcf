package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/lanes"
)

// ids makes operation ids of the form ack~client.lane@micros.
type ids struct {
	name atomic.Pointer[string]
	// Ids go by the monotonic time since origin, so that a jump of this machine's
	// wall clock changes nothing.
	origin time.Time

	mu   sync.Mutex
	pool lanes.Pool
}

func (s *ids) init(now time.Time) {
	s.origin = now
	s.rename()
}

// rename makes every lane a new one from its next id on. It goes with each new connection, since
// copies of a process that are restored from one snapshot must connect anew, and must not share lanes.
func (s *ids) rename() { s.name.Store(new(lanes.NewName())) }

// lock returns the time.
func (s *ids) lock() int64 {
	now := s.origin.UnixMicro() + time.Since(s.origin).Microseconds()
	s.mu.Lock()
	return now
}

func (s *ids) take() lanes.Lane {
	now := s.lock()
	defer s.mu.Unlock()
	return s.pool.Take(now)
}

func (s *ids) takeMany(taken []lanes.Lane, count int) []lanes.Lane {
	now := s.lock()
	defer s.mu.Unlock()
	for range count {
		taken = append(taken, s.pool.Take(now))
	}
	return taken
}

func (s *ids) next(l lanes.Lane) lanes.Lane {
	now := s.lock()
	defer s.mu.Unlock()
	return s.pool.Next(l, now)
}

func (s *ids) pass(l lanes.Lane, fence int64) lanes.Lane {
	now := s.lock()
	defer s.mu.Unlock()
	return s.pool.Pass(l, fence, now)
}

func (s *ids) setClock(micros int64) {
	now := s.lock()
	defer s.mu.Unlock()
	s.pool.SetClock(micros, now)
}

func (s *ids) give(settled ...lanes.Lane) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range settled {
		s.pool.Give(l)
	}
}
