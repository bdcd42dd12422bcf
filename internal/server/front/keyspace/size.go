package keyspace

import (
	"context"
	"sync"
	"time"
)

const (
	// sizeWait is how long Size waits for a count, so that INFO is answered in time even without a majority.
	sizeWait = 500 * time.Millisecond
	// A count that takes longer than quickCount stands for restFactor times the excess, so that
	// monitors, which ask without end, cost a large cluster little.
	quickCount, restFactor = 200 * time.Millisecond, 20
)

// Size is how many keys there are, and how many of those will expire.
type Size struct{ Keys, Expiring int64 }

// sizer has the latest count for monitors.
type sizer struct {
	mu sync.Mutex
	// counted is closed when the count that is under way ends. It is nil if there is none.
	counted chan struct{}
	// latest is nil if the last count failed.
	latest    *Size
	goodUntil time.Time
}

// Size returns a recent count, or nil. In a large cluster that may be the one before the present.
func (k *Keyspace) Size() *Size {
	s := &k.sizer
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.counted == nil && time.Now().After(s.goodUntil) {
		s.counted = make(chan struct{})
		go k.recount()
	}
	if counted := s.counted; counted != nil {
		s.mu.Unlock()
		select {
		case <-counted:
		case <-time.After(sizeWait):
		}
		s.mu.Lock()
	}
	return s.latest
}

func (k *Keyspace) recount() {
	began := time.Now()
	size, err := k.count(context.Background())
	s := &k.sizer
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest = nil
	if err == nil {
		s.latest, s.goodUntil = &size, time.Now().Add(restFactor*(time.Since(began)-quickCount))
	}
	close(s.counted)
	s.counted = nil
}
